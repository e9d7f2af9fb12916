"""Under ORDER BY and LIMIT, a site joins only the rows that can be among the first.

See docs/executor.md#sorts-with-a-limit. PostgreSQL is the control.
"""
import random

import pytest

SCHEMA = """
CREATE TABLE offers (site integer, id integer, price integer, seller integer, note text,
  PRIMARY KEY (site, id)) {placement};
CREATE TABLE sellers (site integer, id integer, region integer, rating integer,
  PRIMARY KEY (site, id)) {placement};
CREATE INDEX ON sellers (site, region);
INSERT INTO offers SELECT n % 2 + 1, n / 2, nullif(n * 7919 % 211, 5), nullif(n * 31 % 97, 3),
  repeat('x', n % 300) FROM generate_series(0, 3999) n;
INSERT INTO sellers SELECT n % 2 + 1, n / 2, n * 13 % 40, nullif(n % 9, 4)
  FROM generate_series(0, 159) n WHERE n % 7 <> 0
"""
JOIN = "offers o JOIN sellers s ON s.site = o.site AND s.id = o.seller"


def draw_query(generator):
    """The last sort keys make the order of the selected columns unique."""
    first_id = generator.randrange(1500)
    conditions = [f"o.id BETWEEN {first_id} AND {first_id + generator.choice([3, 20, 300, 2000])}",
                  generator.choice(["o.site = 1", "o.site = 2", "true"]),
                  generator.choice(["true", "true", "s.rating > 6", "s.rating < o.price % 9",
                                    "s.id IS NULL", "s.id = 11"])]
    join_key = generator.choice(["s.id = o.seller", "s.id = o.id % 90", "s.region = o.seller",
                                 "s.rating = o.price"])
    source = (f"offers o {generator.choice(['JOIN', 'LEFT JOIN'])} sellers s "
              f"ON s.site = o.site AND {join_key}")
    keys = ["o.price", "o.price / 50", "o.id * 7 % 20", "-o.id", "o.note", "s.rating"]
    columns = "o.site, o.id, o.price, length(o.note)"
    if join_key.startswith("s.id"):
        columns += ", s.rating"
    columns += generator.choice([
        "", "", ", o.id, 7", ", o.id / (o.seller + 1)",
        ", (SELECT count(*) FROM sellers t WHERE t.site = o.site AND t.region = o.seller)",
        ", (SELECT rating FROM sellers t WHERE t.site = 2 AND t.id = o.seller)"])
    variant = generator.randrange(5)
    if variant == 0:
        source += " JOIN offers p ON p.site = o.site AND p.id = s.region * 60"
        keys.append("p.price")
    elif variant == 1:
        conditions.append(f"{generator.choice(['', 'NOT'])} EXISTS (SELECT FROM sellers t "
                          "WHERE t.site = o.site AND t.id = o.price)")
    order = [key + generator.choice(["", " DESC", " NULLS FIRST", " DESC NULLS LAST"])
             for key in generator.sample(keys, generator.randint(1, 2))]
    return (f"SELECT {columns} FROM {source} WHERE {' AND '.join(conditions)} "
            f"ORDER BY {', '.join(order)}, o.id, o.site "
            f"LIMIT {generator.choice([0, 1, 2, 5, 5, 20, 128, 129, 1000, 'NULL'])} "
            + generator.choice(["", "", "", "OFFSET 3"]))


def create_tables(comparison, placement="/*PLACEMENT*/"):
    for statement in SCHEMA.format(placement=placement).split(";"):
        comparison.run(statement)


@pytest.mark.parametrize("placement", ["/*PLACEMENT*/", ""], ids=["partitioned", "one_site"])
def test_random_queries_have_the_results_of_postgresql(comparison, placement):
    create_tables(comparison, placement)
    generator = random.Random(1)
    results = [comparison.run(draw_query(generator), is_simple=index % 2 == 0)
               for index in range(400)]
    comparison.assert_no_differences()
    assert sum(len(result) == 3 and bool(result[2]) for result in results) > 200


def test_sort_key_fails_only_for_joined_rows(comparison):
    create_tables(comparison)
    query = (f"SELECT o.id FROM {JOIN} WHERE o.site = 1 "
             "ORDER BY 1000 / (o.seller - %d), o.id LIMIT 3")
    assert len(comparison.run(query % 90)[2]) == 3  # No seller has that id.
    assert comparison.run(query % 11)[0] == b"22012"
    comparison.assert_no_differences()


def test_failed_output_leaves_its_savepoint_usable(comparison):
    create_tables(comparison)
    query = f"SELECT 1 / (o.id - %d) FROM {JOIN} WHERE o.site = 2 ORDER BY o.id LIMIT 3"
    for statement in ("BEGIN", "UPDATE sellers SET rating = 0 WHERE site = 2", "SAVEPOINT s"):
        comparison.run(statement)
    assert comparison.run(query % 2)[0] == b"22012"
    comparison.run("ROLLBACK TO s")
    assert len(comparison.run(query % -1)[2]) == 3
    comparison.run("COMMIT")
    comparison.assert_no_differences()


def test_limit_keeps_the_order_of_equal_keys(comparison):
    """Otherwise a validation could differ between the releases of a rolling upgrade."""
    create_tables(comparison)
    query = f"SELECT o.id FROM {JOIN} WHERE o.site = 2 ORDER BY o.price / 100 LIMIT %d"

    def read_ids(limit):
        result = comparison.actual.exec_((query % limit).encode())
        return [result.get_value(row, 0) for row in range(result.ntuples)]

    all_ids = read_ids(900)
    assert len(all_ids) == 900
    for limit in (1, 7, 128):
        assert read_ids(limit) == all_ids[:limit]
