"""Recognizes the 57P01 with which a node returns clients to another node of its site.

docs/operations.md describes it under "Clients after a restart".
"""
from faults.history import BookingRun, Fault, Transaction

RELEASE_MESSAGE = "FATAL:  terminating connection due to administrator command"
MIN_CONNECTION_COUNT = 16  # The clients of a node with fewer connections are not returned.
# An outage begins at the node's last load report. It sends one each second.
MAX_REPORT_AGE_SECONDS = 2
MIN_RELEASE_DELAY_SECONDS = 5
MAX_RELEASE_DELAY_SECONDS = 120


def count_connections(transactions: list[Transaction], booking_runs: list[BookingRun],
                      endpoint: str, time: float) -> int:
    """Counts the connections that `endpoint` may have had at its last load report before `time`."""
    def is_open(item: Transaction | BookingRun) -> bool:
        return (item.endpoint == endpoint and item.start_time <= time
                and time - MAX_REPORT_AGE_SECONDS <= item.end_time)

    return (len({item.connect_time for item in transactions if is_open(item)})
            + sum(run.client_count for run in booking_runs if is_open(run)))


class RebalancingModel:
    def __init__(self, transactions: list[Transaction], booking_runs: list[BookingRun],
                 faults: list[Fault]) -> None:
        self._sites = {item.endpoint: item.home_site for item in transactions}
        self._outages = [
            (self._sites[endpoint], fault) for fault in faults for endpoint in fault.endpoints
            if endpoint in self._sites and count_connections(
                transactions, booking_runs, endpoint, fault.start_time) >= MIN_CONNECTION_COUNT]

    def _list_outages(self, endpoint: str, connect_time: float) -> list[Fault]:
        """Returns the faults that may have displaced a client to `endpoint` at `connect_time`."""
        return [fault for site, fault in self._outages if site == self._sites.get(endpoint)
                and (fault.start_time - MAX_REPORT_AGE_SECONDS <= connect_time
                     <= fault.end_time + MAX_RELEASE_DELAY_SECONDS)]

    def is_transaction_released(self, item: Transaction) -> bool:
        """Its outcome is "aborted", so the isolation checker reports any effect that it has."""
        return (item.error_code == "57P01" and item.error_message.startswith(RELEASE_MESSAGE)
                and item.is_first_statement_refused and item.outcome == "aborted"
                and any(fault.start_time + MIN_RELEASE_DELAY_SECONDS <= item.end_time
                        <= fault.end_time + MAX_RELEASE_DELAY_SECONDS
                        for fault in self._list_outages(item.endpoint, item.connect_time)))

    def is_run_released(self, run: BookingRun) -> bool:
        """A booking is one batch, and pgbench does not print which of its statements failed."""
        lines = run.error_message.splitlines()
        return (bool(lines) and all(line.endswith(RELEASE_MESSAGE) for line in lines)
                and bool(self._list_outages(run.endpoint, run.start_time)))
