"""TPC-C's five transactions with its foreign keys, followed by its consistency conditions.

For a long run, set INTERLOCK_GENERATOR_COUNT, the number of transactions of each terminal.
"""
import collections
import os
import random
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pytest

from servers import RETRYABLE_ERRORS

SCHEMA = Path(__file__).with_name("statements").joinpath("tpcc_schema.sql").read_text()
WAREHOUSE_COUNT, DISTRICT_COUNT, CUSTOMER_COUNT, ITEM_COUNT = 3, 10, 30, 1000  # As in SCHEMA.
TERMINAL_COUNT = 6
TRANSACTION_COUNT = int(os.environ.get("INTERLOCK_GENERATOR_COUNT", 30))
REMOTE_PROBABILITY = 0.2  # Above TPC-C's, so that a short run checks keys at other sites.
DISTRICT = "w_id = %(w_id)s AND d_id = %(d_id)s"
ORDER = f"{DISTRICT} AND o_id = %(o_id)s"
DELIVERED_AMOUNT = """(SELECT coalesce(sum(ol_amount), 0) FROM orders JOIN order_line
    USING (w_id, d_id, o_id) WHERE (w_id, d_id, c_id) = (c.w_id, c.d_id, c.c_id)
    AND ol_delivery_d IS NOT NULL)"""
OF_DISTRICT = "WHERE (w_id, d_id) = (d.w_id, d.d_id)"
OF_ORDER = "WHERE (w_id, d_id, o_id) = (o.w_id, o.d_id, o.o_id)"
# The conditions 1 to 12 of clause 3.3.2, for tables that start without orders, and one for stock.
CONDITIONS = [
    ("warehouse w", "w_ytd = (SELECT sum(d_ytd) FROM district WHERE w_id = w.w_id)"),
    ("district d", f"d_next_o_id - 1 = (SELECT coalesce(max(o_id), 0) FROM orders {OF_DISTRICT}) "
                   f"AND d_next_o_id - 1 = ALL (SELECT max(o_id) FROM new_order {OF_DISTRICT} "
                   "HAVING count(*) > 0)"),
    ("district d", "(SELECT count(*) = coalesce(max(o_id) - min(o_id) + 1, 0) "
                   f"FROM new_order {OF_DISTRICT})"),
    ("district d", f"(SELECT coalesce(sum(o_ol_cnt), 0) FROM orders {OF_DISTRICT}) = "
                   f"(SELECT count(*) FROM order_line {OF_DISTRICT})"),
    ("orders o", f"(o_carrier_id IS NULL) = EXISTS (SELECT FROM new_order {OF_ORDER})"),
    ("orders o", f"o_ol_cnt = (SELECT count(*) FROM order_line {OF_ORDER})"),
    ("order_line JOIN orders USING (w_id, d_id, o_id)",
     "(ol_delivery_d IS NULL) = (o_carrier_id IS NULL)"),
    ("warehouse w", "w_ytd = (SELECT coalesce(sum(h_amount), 0) FROM history WHERE w_id = w.w_id)"),
    ("district d", f"d_ytd = (SELECT coalesce(sum(h_amount), 0) FROM history {OF_DISTRICT})"),
    ("customer c", f"c_balance = {DELIVERED_AMOUNT} - (SELECT coalesce(sum(h_amount), 0) "
                   "FROM history WHERE (c_w_id, c_d_id, c_id) = (c.w_id, c.d_id, c.c_id))"),
    ("district d", f"(SELECT count(*) FROM orders {OF_DISTRICT}) - "
                   f"(SELECT count(*) FROM new_order {OF_DISTRICT}) = "
                   f"(SELECT sum(c_delivery_cnt) FROM customer {OF_DISTRICT})"),
    ("customer c", f"c_balance + c_ytd_payment = {DELIVERED_AMOUNT}"),
    ("stock s", "s_ytd = (SELECT coalesce(sum(ol_quantity), 0) FROM order_line "
                "WHERE (supply_w_id, i_id) = (s.w_id, s.i_id))"),
]


class Terminal:
    def __init__(self, connection, warehouse, seed):
        self.connection = connection
        self.warehouse = warehouse
        self.generator = random.Random(seed)
        self.values = {}

    def execute(self, sql, **values):
        """Adds `values` to the transaction's parameters. Returns the rows, if any."""
        self.values |= values
        cursor = self.connection.execute(sql, self.values)
        return cursor.fetchall() if cursor.description else None

    def draw_warehouse(self):
        is_remote = self.generator.random() < REMOTE_PROBABILITY
        return self.generator.randint(1, WAREHOUSE_COUNT) if is_remote else self.warehouse

    def create_order(self):
        items = sorted(self.generator.sample(range(1, ITEM_COUNT), self.generator.randint(5, 15)))
        if self.generator.random() < 0.05:
            items[-1] = ITEM_COUNT + 1  # The foreign key of its order line rolls the order back.
        self.execute("SELECT w_tax FROM warehouse WHERE w_id = %(w_id)s")
        (o_id,), = self.execute(f"SELECT d_next_o_id FROM district WHERE {DISTRICT} FOR UPDATE")
        self.execute(f"UPDATE district SET d_next_o_id = %(o_id)s + 1 WHERE {DISTRICT}", o_id=o_id)
        self.execute("INSERT INTO orders VALUES (%(w_id)s, %(d_id)s, %(o_id)s, %(c_id)s, NULL, "
                     "%(line_count)s)", line_count=len(items))
        self.execute("INSERT INTO new_order VALUES (%(w_id)s, %(d_id)s, %(o_id)s)")
        for number, item in enumerate(items, 1):
            prices = self.execute("SELECT i_price FROM item WHERE i_id = %(item)s", item=item)
            quantity = self.generator.randint(1, 10)
            self.execute("UPDATE stock SET s_ytd = s_ytd + %(quantity)s, s_quantity = s_quantity - "
                         "%(quantity)s + CASE WHEN s_quantity < %(quantity)s + 10 THEN 91 ELSE 0 "
                         "END WHERE w_id = %(supplier)s AND i_id = %(item)s",
                         quantity=quantity, supplier=self.draw_warehouse())
            self.execute("INSERT INTO order_line VALUES (%(w_id)s, %(d_id)s, %(o_id)s, %(number)s, "
                         "%(supplier)s, %(item)s, %(quantity)s, %(amount)s)",
                         number=number, amount=quantity * sum(price for price, in prices))

    def record_payment(self):
        self.execute("UPDATE warehouse SET w_ytd = w_ytd + %(amount)s WHERE w_id = %(w_id)s",
                     amount=self.generator.randint(1, 5000))
        self.execute(f"UPDATE district SET d_ytd = d_ytd + %(amount)s WHERE {DISTRICT}")
        customers = self.execute(
            "SELECT c_id FROM customer WHERE w_id = %(c_w_id)s AND d_id = %(d_id)s AND "
            "c_last = %(name)s ORDER BY c_id",
            c_w_id=self.draw_warehouse(), name=f"name{self.generator.randrange(10)}")
        self.execute("UPDATE customer SET c_balance = c_balance - %(amount)s, "
                     "c_ytd_payment = c_ytd_payment + %(amount)s "
                     "WHERE w_id = %(c_w_id)s AND d_id = %(d_id)s AND c_id = %(c_id)s",
                     c_id=customers[len(customers) // 2][0])
        self.execute("INSERT INTO history VALUES (%(w_id)s, %(d_id)s, %(c_w_id)s, %(d_id)s, "
                     "%(c_id)s, %(amount)s)")

    def deliver_orders(self):
        for d_id in range(1, DISTRICT_COUNT + 1):
            for o_id, in self.execute(f"SELECT o_id FROM new_order WHERE {DISTRICT} "
                                      "ORDER BY o_id LIMIT 1 FOR UPDATE", d_id=d_id):
                self.execute(f"DELETE FROM new_order WHERE {ORDER}", o_id=o_id)
                (c_id,), = self.execute(
                    f"UPDATE orders SET o_carrier_id = 1 WHERE {ORDER} RETURNING c_id")
                self.execute(f"UPDATE order_line SET ol_delivery_d = now() WHERE {ORDER}")
                self.execute("UPDATE customer SET c_delivery_cnt = c_delivery_cnt + 1, c_balance = "
                             f"c_balance + (SELECT sum(ol_amount) FROM order_line WHERE {ORDER}) "
                             f"WHERE {DISTRICT} AND c_id = %(c_id)s", c_id=c_id)

    def read_order_status(self):
        for o_id, line_count in self.execute(f"SELECT o_id, o_ol_cnt FROM orders WHERE {DISTRICT} "
                                             "AND c_id = %(c_id)s ORDER BY o_id DESC LIMIT 1"):
            lines = self.execute(f"SELECT * FROM order_line WHERE {ORDER}", o_id=o_id)
            self.values["has_torn_order"] = len(lines) != line_count

    def read_stock_level(self):
        self.execute("SELECT count(DISTINCT i_id) FROM district JOIN order_line USING (w_id, d_id) "
                     f"JOIN stock USING (w_id, i_id) WHERE {DISTRICT} AND s_quantity < 20 "
                     "AND o_id >= d_next_o_id - 20")

    def run_transactions(self):
        """Returns the number of each outcome: a method's name, "retry" or "unused_item"."""
        outcomes = collections.Counter()
        mix = (10 * [self.create_order, self.record_payment]
               + [self.deliver_orders, self.read_order_status, self.read_stock_level])
        self.generator.shuffle(mix)
        while (index := outcomes.total() - outcomes["retry"]) < TRANSACTION_COUNT:
            self.values = {"w_id": self.warehouse,
                           "d_id": self.generator.randint(1, DISTRICT_COUNT),
                           "c_id": self.generator.randint(1, CUSTOMER_COUNT)}
            run_transaction = mix[index % len(mix)]
            try:
                with self.connection.transaction():
                    run_transaction()
                assert not self.values.get("has_torn_order"), self.values
                outcomes[run_transaction.__name__] += 1
            except RETRYABLE_ERRORS:
                outcomes["retry"] += 1
            except psycopg.errors.ForeignKeyViolation:
                assert self.values["item"] > ITEM_COUNT, self.values
                outcomes["unused_item"] += 1
        return outcomes


@pytest.mark.parametrize("is_mirrored", [False, True])
def test_consistency_conditions_hold(create_cluster, is_mirrored):
    cluster = create_cluster(site_count=WAREHOUSE_COUNT, nodes_per_site=1)
    cluster.execute(SCHEMA.replace("(site_column", f"(mirrored = {is_mirrored}, site_column"))

    def run_terminal(seed):
        with cluster.connect(site=seed // 2 + 1) as connection:
            return Terminal(connection, seed % WAREHOUSE_COUNT + 1, seed).run_transactions()

    with ThreadPoolExecutor(TERMINAL_COUNT) as executor:
        outcomes = sum(executor.map(run_terminal, range(TERMINAL_COUNT)), collections.Counter())
    print(outcomes)
    assert cluster.execute(
        "SELECT (SELECT count(*) FROM orders), (SELECT count(*) FROM history), "
        f"(SELECT count(*) FROM order_line WHERE i_id > {ITEM_COUNT})") == [
            (outcomes["create_order"], outcomes["record_payment"], 0)]
    for source, condition in CONDITIONS:
        assert cluster.execute(f"SELECT bool_and(({condition}) IS TRUE) FROM {source}") == [
            (True,)], condition
