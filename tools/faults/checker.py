"""Checks a whole history against the promises of docs/guarantees.md."""
import collections
import re
from collections.abc import Iterator
from typing import Any

from faults.client import CHECK_VIOLATION, UNKNOWN_OUTCOME_CODES
from faults.connection import RETRYABLE_CODES
from faults.history import (BookingRun, Fault, FinalState, Record, StatusAnswer, Transaction,
                            select_records)
from faults.isolation import Anomaly, IsolationChecker
from faults.progress import find_halted_sites, find_late_takeovers, find_stalls

MAX_ANSWER_SECONDS = 30
NODE_FAILURE_CODES = (*UNKNOWN_OUTCOME_CODES, "57P01", "57014")
# pgbench prints no SQLSTATE. This matches a server error other than 40003, 57P01 and 57014.
UNEXPECTED_BOOKING_ERROR = re.compile(
    r"ERROR: +(?! |the outcome of transaction|transaction \d+ has committed, but"
    r"|terminating connection|canceling statement)")


class Checker:
    def __init__(self, records: list[Record]) -> None:
        self._transactions = select_records(records, Transaction)
        self._answers = select_records(records, StatusAnswer)
        self._faults = select_records(records, Fault)
        self._booking_runs = select_records(records, BookingRun)
        self._final_state, = select_records(records, FinalState)
        self._isolation = IsolationChecker(self._transactions, self._final_state)

    def find_anomalies(self) -> list[Anomaly]:
        return [*self._isolation.find_anomalies(), *self._check_answers(), *self._check_statuses(),
                *self._check_bookings(), *self._check_final_keys(),
                *find_stalls(self._transactions, self._faults),
                *find_halted_sites(self._transactions, self._faults),
                *find_late_takeovers(self._transactions, self._faults),
                *(("leftover", leftover) for leftover in self._final_state.leftovers)]

    def summarize_history(self) -> dict[str, Any]:
        """Returns what the history covers, without which an absence of anomalies means little."""
        transactions = self._transactions
        return {
            "faults": collections.Counter(fault.name for fault in self._faults),
            "outcomes": collections.Counter(item.outcome for item in transactions),
            "errors": collections.Counter(item.error_code for item in transactions
                                          if item.error_code),
            "unknown_but_stored": sum(self._isolation.has_stored_writes(item)
                                      for item in transactions if item.outcome == "unknown"),
            "aborted_with_reads": sum(any(operation.lists for operation in item.operations)
                                      for item in transactions if item.outcome == "aborted"),
            "stale_transactions": sum(item.max_staleness_seconds > 0 for item in transactions),
            "refused_sales": sum(take.is_refused for item in transactions
                                 for take in item.select_operations("take")),
            "statuses": collections.Counter(answer.status for answer in self._answers),
            "slowest_answer_seconds": round(max(
                (item.end_time - item.start_time for item in transactions
                 if not self._has_fault(item.endpoint, item.start_time, item.end_time)),
                default=0), 2),
            "acknowledged_bookings": sum(run.acknowledged_count for run in self._booking_runs),
        }

    def _has_fault(self, endpoint: str, start_time: float, end_time: float) -> bool:
        return any(fault.affects(endpoint, start_time, end_time) for fault in self._faults)

    def _check_answers(self) -> Iterator[Anomaly]:
        # A connection that has answered since a fault was not broken by it.
        last_use_times: dict[tuple[str, float], float] = {}
        for item in sorted(self._transactions, key=lambda item: item.start_time):
            last_use_time = last_use_times.get((item.endpoint, item.connect_time),
                                               item.connect_time)
            last_use_times[item.endpoint, item.connect_time] = item.start_time
            if (item.end_time - item.start_time > MAX_ANSWER_SECONDS
                    and not self._has_fault(item.endpoint, item.start_time, item.end_time)):
                yield "late_answer", str(item)
            if item.error_code in ("", CHECK_VIOLATION, *RETRYABLE_CODES):
                continue
            if (item.error_code not in NODE_FAILURE_CODES
                    or not self._has_fault(item.endpoint, last_use_time, item.end_time)):
                yield "non_retryable_error", str(item)

    def _check_statuses(self) -> Iterator[Anomaly]:
        answers = collections.defaultdict(list)
        for answer in self._answers:
            answers[answer.server_id].append(answer)
        known_ids = set()
        for item in self._transactions:
            if item.server_id is None:
                continue
            if item.server_id in known_ids:
                yield "reused_id", str(item)
            known_ids.add(item.server_id)
            verdicts = {answer.status for answer in answers[item.server_id]} - {"in progress"}
            if item.outcome != "unknown":
                verdicts.add(item.outcome)
            elif item.select_operations("append"):
                verdicts.add("committed" if self._isolation.has_stored_writes(item) else "aborted")
            # An abort may be reported to the client before it reaches the coordinator.
            end_time = item.end_time if item.outcome == "committed" else self._final_state.time
            if len(verdicts) > 1 or None in verdicts or any(
                    answer.status == "in progress" and answer.start_time > end_time
                    for answer in answers[item.server_id]):
                yield "wrong_status", f"{answers[item.server_id]} for {item}"

    def _check_final_keys(self) -> Iterator[Anomaly]:
        state = self._final_state
        row_counts = collections.Counter(tuple(row[:-1]) for row in (*state.lists, *state.stocks))
        for key, row_count in row_counts.items():
            if row_count > 1:
                yield "duplicate_write", f"key {key} has {row_count} rows"
        if len(state.stocks) < state.initial_stock_count:
            yield "lost_write", f"{len(state.stocks)} of {state.initial_stock_count} stocks remain"

    def _check_bookings(self) -> Iterator[Anomaly]:
        if not self._booking_runs:
            return
        for run in self._booking_runs:
            is_excused = (self._has_fault(run.endpoint, run.start_time, run.end_time)
                          and not UNEXPECTED_BOOKING_ERROR.search(run.error_message))
            if run.error_message and not is_excused:
                yield "non_retryable_error", str(run)
        stored, legs, price, credit, slots, trips = self._final_state.booking_totals
        acknowledged = sum(run.acknowledged_count for run in self._booking_runs)
        unknown = sum(run.failed_client_count for run in self._booking_runs)
        if not acknowledged <= stored <= acknowledged + unknown:
            yield ("lost_write" if stored < acknowledged else "aborted_write",
                   f"bookings: {stored=}, {acknowledged=}, {unknown=}")
        if price != credit or not legs == slots == trips:
            yield "partial_write", f"bookings: {price=}, {credit=}, {legs=}, {slots=}, {trips=}"
