"""The `wholesale` workload: the transaction mix of TPC-C. docs/benchmark.md describes it."""
import argparse
import random
from pathlib import Path

from workload_ceiling import Footprint, draw_row_site, measure_round_trips, simulate_closed_loop
from workload_sql import draw_site, list_client_counts, run_sql

SCHEMA_PATH = Path(__file__).with_name("workloads") / "wholesale_schema.sql"
MIRRORED_TABLES: tuple[str, ...] = ("buyers", "stock")
ITEM_COUNT = 10_000
DISTRICT_COUNT = 10
BUYERS_PER_DISTRICT = 300
LAST_NAME_COUNT = 100
MIN_LINE_COUNT, MAX_LINE_COUNT = 5, 15
ORDER_WEIGHT, PAYMENT_WEIGHT, DELIVERY_WEIGHT, QUERY_WEIGHT = 45, 43, 4, 4
WRITE_WEIGHT = ORDER_WEIGHT + PAYMENT_WEIGHT + DELIVERY_WEIGHT

IN_WAREHOUSE = "site = :home AND warehouse_id = :warehouse"
IN_DISTRICT = f"{IN_WAREHOUSE} AND district_id = :district"
DISTRICT_KEY = ":home, :warehouse, :district"


def count_warehouses(options: argparse.Namespace) -> int:
    """Of each site."""
    rows_per_site: int = options.rows_per_site
    return max(rows_per_site // (ITEM_COUNT + DISTRICT_COUNT * BUYERS_PER_DISTRICT), 1)


def load_site(site: int, options: argparse.Namespace) -> None:
    items = f"generate_series(1, {ITEM_COUNT}) AS n"
    districts = f"generate_series(1, {DISTRICT_COUNT}) AS d"
    statements = [f"INSERT INTO items SELECT n, md5(n::text), 100 + n FROM {items};"] * (site == 1)
    for warehouse in range(1, count_warehouses(options) + 1):
        key = f"{site}, {warehouse}"
        statements += [
            f"INSERT INTO warehouses VALUES ({key}, 'W{warehouse}', 0.07, 0);",
            f"INSERT INTO districts SELECT {key}, d, 'D' || d, 0.05, 0, 1 FROM {districts};",
            f"INSERT INTO buyers SELECT {key}, d, n, n % {LAST_NAME_COUNT}, 0.1, 0, 0, "
            f"repeat(md5(n::text), 10) FROM {districts}, "
            f"generate_series(1, {BUYERS_PER_DISTRICT}) AS n;",
            f"INSERT INTO stock SELECT {key}, n, 10 + n % 91, 0, repeat(md5(n::text), 8) "
            f"FROM {items};"]
    run_sql(options.endpoints[site - 1], "\n".join(statements))


def build_order(options: argparse.Namespace) -> list[str]:
    lines = [
        rf"\set line_count random({MIN_LINE_COUNT}, {MAX_LINE_COUNT})",
        "BEGIN;",
        "SELECT tax FROM warehouses WHERE site = :home AND id = :warehouse;",
        f"SELECT discount, last_name FROM buyers WHERE {IN_DISTRICT} AND id = :buyer;",
        f"UPDATE districts SET next_order_id = next_order_id + 1 WHERE {IN_WAREHOUSE} "
        r"AND id = :district RETURNING next_order_id - 1 AS order_id, tax \gset",
        f"INSERT INTO sales_orders VALUES ({DISTRICT_KEY}, :order_id, :buyer, :line_count);",
        f"INSERT INTO open_orders VALUES ({DISTRICT_KEY}, :order_id);"]
    stock_key = "site = :stock_site AND warehouse_id = :warehouse AND item_id = :item"
    for number in range(1, MAX_LINE_COUNT + 1):
        lines += [
            rf"\if :line_count >= {number}",
            draw_site("stock", options),
            rf"\set item random(1, {ITEM_COUNT})",
            r"\set count random(1, 10)",
            r"SELECT price, name FROM items WHERE id = :item \gset",
            rf"SELECT quantity, description FROM stock WHERE {stock_key} FOR UPDATE \gset",
            r"\set quantity :quantity - :count + case when :quantity < :count + 10 then 91 "
            "else 0 end",
            "UPDATE stock SET quantity = :quantity, sold_total = sold_total + :count "
            f"WHERE {stock_key};",
            r"\set amount :count * :price",
            f"INSERT INTO order_lines VALUES ({DISTRICT_KEY}, :order_id, {number}, :item, :count, "
            ":amount);",
            r"\endif"]
    return [*lines, "COMMIT;"]


def build_payment(options: argparse.Namespace) -> list[str]:
    in_district = "site = :buyer_site AND warehouse_id = :warehouse AND district_id = :district"
    return [
        draw_site("buyer", options),
        r"\set amount random(100, 500000)",
        rf"\set last_name random(0, {LAST_NAME_COUNT - 1})",
        "BEGIN;",
        "UPDATE warehouses SET payment_total = payment_total + :amount "
        "WHERE site = :home AND id = :warehouse;",
        "SELECT name FROM warehouses WHERE site = :home AND id = :warehouse;",
        f"UPDATE districts SET payment_total = payment_total + :amount WHERE {IN_WAREHOUSE} "
        "AND id = :district;",
        f"SELECT name FROM districts WHERE {IN_WAREHOUSE} AND id = :district;",
        r"\if random(1, 100) <= 60",
        f"SELECT id AS buyer FROM buyers WHERE {in_district} AND last_name = :last_name "
        r"ORDER BY id OFFSET 1 LIMIT 1 \gset",
        r"\endif",
        f"SELECT balance, notes FROM buyers WHERE {in_district} AND id = :buyer "
        r"FOR UPDATE \gset",
        r"\set balance :balance - :amount",
        "UPDATE buyers SET balance = :balance, payment_count = payment_count + 1 "
        f"WHERE {in_district} AND id = :buyer;",
        "INSERT INTO payments VALUES (:home, :amount);",
        "COMMIT;"]


def build_delivery() -> list[str]:
    lines = [r"\set carrier random(1, 10)", "BEGIN;"]
    for district in range(1, DISTRICT_COUNT + 1):
        lines += [
            rf"\set district {district}",
            f"SELECT coalesce((SELECT order_id FROM open_orders WHERE {IN_DISTRICT} "
            r"ORDER BY order_id LIMIT 1), 0) AS order_id \gset",
            r"\if :order_id > 0",
            f"DELETE FROM open_orders WHERE {IN_DISTRICT} AND order_id = :order_id;",
            f"UPDATE sales_orders SET carrier_id = :carrier WHERE {IN_DISTRICT} AND id = :order_id "
            r"RETURNING buyer_id \gset",
            f"UPDATE order_lines SET delivered_at = now() WHERE {IN_DISTRICT} "
            "AND order_id = :order_id;",
            f"SELECT sum(amount) AS amount FROM order_lines WHERE {IN_DISTRICT} "
            r"AND order_id = :order_id \gset",
            f"UPDATE buyers SET balance = balance + :amount WHERE {IN_DISTRICT} "
            "AND id = :buyer_id;",
            r"\endif"]
    return [*lines, "INSERT INTO deliveries VALUES (:home, :carrier);", "COMMIT;"]


ORDER_STATUS = [
    "BEGIN READ ONLY;",
    f"SELECT balance, last_name FROM buyers WHERE {IN_DISTRICT} AND id = :buyer;",
    f"SELECT coalesce(max(id), 0) AS order_id, coalesce(sum(line_count), 0) AS line_count "
    f"FROM (SELECT id, line_count FROM sales_orders WHERE {IN_DISTRICT} AND buyer_id = :buyer "
    r"ORDER BY id DESC LIMIT 1) AS latest \gset",
    f"SELECT count(*) AS found_count, sum(amount) FROM order_lines WHERE {IN_DISTRICT} "
    r"AND order_id = :order_id \gset",
    r"\set is_correct 1 / case when :found_count = :line_count then 1 else 0 end",
    "COMMIT;"]

STOCK_LEVEL = [
    "BEGIN READ ONLY;",
    f"SELECT next_order_id - 20 AS first_id FROM districts WHERE {IN_WAREHOUSE} "
    r"AND id = :district \gset",
    "SELECT count(DISTINCT item_id) FROM order_lines JOIN stock USING (site, warehouse_id, item_id)"
    f" WHERE {IN_DISTRICT} AND order_id >= :first_id AND stock.quantity < 15;",
    "COMMIT;"]


def build_script(options: argparse.Namespace) -> str:
    """Returns the pgbench script. Each run of it commits one writing transaction."""
    return "\n".join([
        rf"\set warehouse :client_id % {count_warehouses(options)} + 1",
        rf"\set district random(1, {DISTRICT_COUNT})",
        rf"\set buyer random(1, {BUYERS_PER_DISTRICT})",
        rf"\set query random(1, {WRITE_WEIGHT})",
        rf"\set kind random(1, {WRITE_WEIGHT})",
        rf"\if :query <= {QUERY_WEIGHT}", *ORDER_STATUS,
        rf"\elif :query <= {2 * QUERY_WEIGHT}", *STOCK_LEVEL, r"\endif",
        rf"\if :kind <= {ORDER_WEIGHT}", *build_order(options),
        rf"\elif :kind <= {ORDER_WEIGHT + PAYMENT_WEIGHT}", *build_payment(options),
        r"\else", *build_delivery(), r"\endif", ""])


def read_site_totals(site: int, options: argparse.Namespace) -> list[int]:
    """Returns the site's writing transactions, and then its shares of sums that must be 0."""
    def select(expression: str, table: str) -> str:
        return f"(SELECT coalesce({expression}, 0) FROM {table} WHERE site = {site})"

    order_count, paid = select("count(*)", "sales_orders"), select("sum(amount)", "payments")
    payment_count = select("count(*)", "payments")
    delivered = select("sum(amount) FILTER (WHERE delivered_at IS NOT NULL)", "order_lines")
    totals = [
        f"{order_count} + {payment_count} + {select('count(*)', 'deliveries')}",
        f"{order_count} - {select('sum(next_order_id - 1)', 'districts')}",
        f"{select('sum(line_count)', 'sales_orders')} - {select('count(*)', 'order_lines')}",
        f"{select('sum(quantity)', 'order_lines')} - {select('sum(sold_total)', 'stock')}",
        select("count(*) FILTER (WHERE (quantity + sold_total - 10 - item_id) % 91 <> 0)", "stock"),
        f"{order_count} - {select('count(carrier_id)', 'sales_orders')} - "
        f"{select('count(*)', 'open_orders')}",
        f"{paid} - {select('sum(payment_total)', 'warehouses')}",
        f"{paid} - {select('sum(payment_total)', 'districts')}",
        f"{payment_count} - {select('sum(payment_count)', 'buyers')}",
        f"{delivered} - {paid} - {select('sum(balance)', 'buyers')}"]
    query = "SELECT " + ", ".join(f"({total})::bigint" for total in totals)
    return list(map(int, run_sql(options.endpoints[site - 1], query).split("|")))


def compute_ceiling(options: argparse.Namespace) -> int:
    """An order locks its district's next number. Other conflicts are not counted."""
    def draw_footprint(generator: random.Random, home: int, client_index: int) -> Footprint:
        kind = generator.randint(1, WRITE_WEIGHT)
        if kind > ORDER_WEIGHT:
            is_payment = kind <= ORDER_WEIGHT + PAYMENT_WEIGHT
            return Footprint([draw_row_site(generator, home, options)] * is_payment, [])
        line_count = generator.randint(MIN_LINE_COUNT, MAX_LINE_COUNT)
        district = (home, client_index % count_warehouses(options),
                    generator.randrange(DISTRICT_COUNT))
        return Footprint([draw_row_site(generator, home, options) for _ in range(line_count)],
                         [district])

    return simulate_closed_loop(measure_round_trips("warehouses", options),
                                list_client_counts(options), draw_footprint)
