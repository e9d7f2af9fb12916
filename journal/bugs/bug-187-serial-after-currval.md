# BUG-187: currval() in an inserted row saw the previous row's serial

**Found by** an independent tester (a model).

**How it showed.** With `code text DEFAULT 'C' || currval('orders_id_seq')`, a VALUES list of two rows stored (2, C1) and (3, C2).

**Cause.** A list of several rows drew each serial after all other values of its row. An INSERT from a query drew them after the last row.

**Fix.** As in PostgreSQL, such a list computes its own columns first, in their order, and then the omitted ones. After a query with side effects, each row draws its serial at once.

**Cost.** That INSERT asks the session for one value at a time.

**Tests.** `serial_before_currval` in `tests/cluster/sql/test_evaluation_order.py`.
