"""The checker accepts correct histories, and names each anomaly in histories that contain it."""
import pytest

from faults.checker import Checker
from faults.history import (LISTS_PER_GROUP, BookingRun, Fault, FinalState, Operation,
                            StatusAnswer, Transaction, append_records, get_capacity, read_records)

SITE, GROUP = 1, 0
CAPACITY = get_capacity(SITE, GROUP)
NODE = "127.0.0.1:1"
NODE_FAULT = Fault("kill", 0, 5, [NODE])


def append(row, value):
    return Operation("append", SITE, GROUP, row, value)


def read(row, elements):
    return Operation("read", SITE, GROUP, row, lists=[elements])


def scan(*lists):
    return Operation("scan", SITE, GROUP, lists=[*lists, *[[]] * (LISTS_PER_GROUP - len(lists))])


def take(amount, is_refused=False):
    return Operation("take", SITE, GROUP, value=amount, is_refused=is_refused)


def audit(available):
    return Operation("audit", SITE, GROUP, available=available)


def make_transaction(number, *operations, outcome="committed", times=(0, 1), **fields):
    for operation in operations:
        operation.start_time = times[0]
    return Transaction(number, list(operations), outcome, *times, NODE, times[0], **fields)


def make_final_state(*lists, stock=CAPACITY, **fields):
    return FinalState(100, [(SITE, GROUP, row, elements) for row, elements in enumerate(lists)],
                      [(SITE, GROUP, stock)], **fields)


def make_unknown_write(**fields):
    return make_transaction(1, append(0, 1), append(1, 2), outcome="unknown", error_code="closed",
                            **fields)


def make_bookings(stored_count, credit_spent=70, failed_count=0,
                  error_message="ERROR:  the outcome of transaction 7 is unknown"):
    return [BookingRun(NODE, 0, 9, 5, failed_count, error_message if failed_count else ""),
            make_final_state(booking_totals=[stored_count, 12, 70, credit_spent, 12, 12])]


def find_kinds(records):
    return {kind for kind, _ in Checker(records).find_anomalies()}


CORRECT_HISTORIES = {
    "serial": [
        make_transaction(1, read(0, []), append(0, 1), read(0, [1]), append(1, 2), server_id=7),
        make_transaction(2, scan([1], [2]), append(0, 3), times=(2, 3)),
        StatusAnswer(7, 0.5, "in progress"), StatusAnswer(7, 2, "committed"),
        make_final_state([1, 3], [2])],
    "concurrent read misses a write": [
        make_transaction(1, append(0, 1)), make_transaction(2, read(0, []), times=(0.5, 2)),
        make_final_state([1])],
    "unknown outcome is stored": [make_unknown_write(), NODE_FAULT, make_final_state([1], [2])],
    "unknown outcome is not stored": [make_unknown_write(), NODE_FAULT, make_final_state()],
    "aborted transaction reads its own write": [
        make_transaction(1, append(0, 1), read(0, [1]), outcome="aborted", error_code="40P01"),
        make_final_state()],
    "sold out": [
        make_transaction(1, take(CAPACITY), append(0, 1)),
        make_transaction(2, take(1, is_refused=True), append(0, 2)),
        make_transaction(3, audit(0), scan([1, 2]), times=(2, 3)),
        make_final_state([1, 2], stock=0)],
    "late answer from a paused node": [
        make_transaction(1, times=(0, 40)), NODE_FAULT, make_final_state()],
    "unknown booking": [*make_bookings(6, failed_count=1), NODE_FAULT],
}

# The kinds that the checker must report, and a history that has exactly those.
INCORRECT_HISTORIES = [
    ({"lost_write"}, [make_transaction(1, append(0, 1)), make_final_state()]),
    ({"aborted_write"}, [make_transaction(1, append(0, 1), outcome="aborted", error_code="40001"),
                         make_final_state([1])]),
    ({"partial_write"}, [make_unknown_write(), NODE_FAULT, make_final_state([1])]),
    ({"duplicate_write"}, [make_transaction(1, append(0, 1)), make_final_state([1, 1])]),
    ({"duplicate_write"}, [make_transaction(1, append(0, 1)),
                           FinalState(100, [(SITE, GROUP, 0, [1])] * 2, [])]),
    ({"duplicate_write"}, [FinalState(100, [], [(SITE, GROUP, CAPACITY)] * 2)]),
    ({"lost_write"}, [make_final_state(initial_stock_count=2)]),
    ({"invented_write"}, [make_final_state([1])]),
    ({"missed_own_write"}, [make_transaction(1, append(0, 1), read(0, [])), make_final_state([1])]),
    ({"uncommitted_read"}, [make_transaction(1, append(0, 1), outcome="aborted"),
                            make_transaction(2, read(0, [1])), make_final_state()]),
    ({"stale_read"}, [make_transaction(1, append(0, 1)),
                      make_transaction(2, read(0, []), times=(2, 3)), make_final_state([1])]),
    ({"stale_read"}, [make_transaction(1, take(1), append(0, 1)),
                      make_transaction(2, audit(CAPACITY), times=(2, 3)),
                      make_final_state([1], stock=CAPACITY - 1)]),
    # Write cycle; write skew; lost update.
    ({"dependency_cycle"}, [make_transaction(1, append(0, 1), append(1, 2)),
                            make_transaction(2, append(0, 3), append(1, 4)),
                            make_final_state([1, 3], [4, 2])]),
    ({"dependency_cycle"}, [make_transaction(1, read(0, []), append(1, 1)),
                            make_transaction(2, read(1, []), append(0, 2)),
                            make_final_state([2], [1])]),
    ({"dependency_cycle"}, [make_transaction(1, read(0, []), append(0, 1)),
                            make_transaction(2, read(0, []), append(0, 2)),
                            make_final_state([1, 2])]),
    ({"phantom"}, [make_transaction(1, scan(), append(0, 1)),
                   make_transaction(2, scan(), append(1, 2)), make_final_state([1], [2])]),
    *(({"partial_read", "dependency_cycle"}, [
        make_transaction(1, append(0, 1), append(1, 2)),
        make_transaction(2, read(0, [1]), read(1, []), outcome=outcome),
        make_final_state([1], [2])]) for outcome in ("committed", "aborted")),
    ({"partial_read", "dependency_cycle"}, [make_transaction(1, append(0, 1), append(0, 2)),
                                            make_transaction(2, read(0, [1])),
                                            make_final_state([1, 2])]),
    ({"partial_read"}, [make_transaction(1, take(1), append(0, 1)),
                        make_transaction(2, audit(CAPACITY - 1), scan(), outcome="aborted"),
                        make_final_state([1], stock=CAPACITY - 1)]),
    ({"oversold"}, [make_transaction(1, take(CAPACITY), append(0, 1)),
                    make_transaction(2, take(1), append(0, 2)), make_final_state([1, 2], stock=0)]),
    ({"wrong_stock"}, [make_transaction(1, take(1), append(0, 1)), make_final_state([1])]),
    ({"false_sold_out"}, [make_transaction(1, take(CAPACITY), append(0, 1), outcome="aborted"),
                          make_transaction(2, take(1, is_refused=True), outcome="aborted"),
                          make_final_state()]),
    ({"false_sold_out"}, [make_transaction(1, take(1, is_refused=True), outcome="aborted"),
                          make_transaction(2, take(CAPACITY), append(0, 1), times=(2, 3)),
                          make_final_state([1], stock=0)]),
    *(({"wrong_status"}, [make_transaction(1, server_id=7), StatusAnswer(7, 2, status),
                          make_final_state()]) for status in ("aborted", "in progress", None)),
    ({"wrong_status"}, [make_unknown_write(server_id=7), NODE_FAULT,
                        StatusAnswer(7, 2, "committed"), make_final_state()]),
    ({"wrong_status"}, [make_unknown_write(server_id=7), NODE_FAULT,
                        StatusAnswer(7, 101, "in progress"), make_final_state()]),
    ({"reused_id"}, [make_transaction(1, server_id=7), make_transaction(2, server_id=7),
                     make_final_state()]),
    ({"late_answer", "stall"},
     [make_transaction(1, times=(6, 36.5)), NODE_FAULT, make_final_state()]),
    ({"non_retryable_error"}, [make_unknown_write(), Fault("kill", 0, 5, ["127.0.0.1:2"]),
                               make_final_state()]),
    ({"non_retryable_error"}, [make_unknown_write(times=(6, 7)), NODE_FAULT, make_final_state()]),
    ({"non_retryable_error"}, [make_transaction(1, outcome="aborted", error_code="XX000"),
                               NODE_FAULT, make_final_state()]),
    ({"non_retryable_error"}, make_bookings(5, failed_count=1)),
    ({"non_retryable_error"}, [
        *make_bookings(5, failed_count=1, error_message="ERROR:  duplicate key"), NODE_FAULT]),
    ({"leftover"}, [make_final_state(leftovers=["site 1 has a lock"])]),
    ({"lost_write"}, make_bookings(4)),
    ({"aborted_write"}, make_bookings(6)),
    ({"partial_write"}, make_bookings(5, credit_spent=60)),
]


@pytest.mark.parametrize("name", CORRECT_HISTORIES)
def test_correct_history_is_accepted(name):
    assert find_kinds(CORRECT_HISTORIES[name]) == set()


@pytest.mark.parametrize("expected_kinds, records", INCORRECT_HISTORIES)
def test_anomaly_is_found_after_saving_and_loading(tmp_path, expected_kinds, records):
    append_records(tmp_path / "history.jsonl", records)
    assert find_kinds(list(read_records(tmp_path))) == expected_kinds


@pytest.mark.parametrize("fields, expected_kinds", [
    ({"max_staleness_seconds": 1}, set()),
    ({"max_staleness_seconds": 1, "times": (2.5, 3)}, {"stale_read"}),
    ({"may_speculate": True, "outcome": "aborted", "home_site": 2}, set()),
    ({"may_speculate": True, "outcome": "aborted", "home_site": 1}, {"stale_read"}),
    ({"may_speculate": True, "outcome": "committed", "home_site": 2}, {"stale_read"}),
    ({"may_speculate": True, "outcome": "aborted", "home_site": 2, "times": (2.5, 3)},
     {"stale_read"})])
def test_read_may_be_stale_only_as_documented(fields, expected_kinds):
    assert find_kinds([make_transaction(1, append(0, 1), home_site=1),
                       make_transaction(2, read(0, []), **{"times": (1.5, 3)} | fields),
                       make_final_state([1])]) == expected_kinds


@pytest.mark.parametrize("faults, expected_kinds", [
    ([], {"stall"}),
    ([Fault("partition", 0, 4, [])], {"stall"}),
    ([NODE_FAULT], set())])
def test_hang_is_an_anomaly_unless_its_node_had_a_fault(faults, expected_kinds):
    assert find_kinds([make_transaction(1, outcome="aborted", error_code="40001", times=(0, 25)),
                       *faults, make_final_state()]) == expected_kinds


@pytest.mark.parametrize("commit_times, faulty_endpoints, expected_kinds", [
    ((4, 8, 12), [], set()),
    ((4, 12), [], {"halted_site"}),
    ((4, 12), ["127.0.0.1:2"], {"halted_site"}),
    ((4, 8), [], {"halted_site"}),
    ((4, 12), [NODE], set())])
def test_site_must_commit_during_the_fault_of_another(commit_times, faulty_endpoints,
                                                      expected_kinds):
    commits = [make_transaction(time, append(0, time), times=(time - 1, time))
               for time in commit_times]
    aborts = [make_transaction(100 + time, outcome="aborted", error_code="40001",
                               times=(time, time + 1)) for time in range(15)]
    assert find_kinds([*commits, *aborts, Fault("pause", 0, 15, faulty_endpoints),
                       make_final_state(list(commit_times))]) == expected_kinds


@pytest.mark.parametrize("last_use_time, expected_kinds",
                         [(4, set()), (6, {"non_retryable_error"})])
def test_fault_excuses_only_a_connection_that_has_not_answered_since(last_use_time, expected_kinds):
    transactions = [make_transaction(1, times=(last_use_time, 7)),
                    make_transaction(2, outcome="aborted", error_code="closed", times=(8, 9))]
    for transaction in transactions:
        transaction.connect_time = 0
    assert find_kinds([*transactions, NODE_FAULT, make_final_state()]) == expected_kinds
