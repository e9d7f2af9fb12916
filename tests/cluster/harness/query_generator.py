"""Draws random statements over tables at several sites. Each has one correct result.

All values are small integers or NULL, so that joins match and nothing overflows. Whatever depends
on the order of rows (LIMIT, DISTINCT ON, row_number) is given an order in which ties are equal.
"""
import itertools
import random

SCHEMA = [
    "CREATE TABLE t1 (site integer, a smallint, b bigint, c integer, d integer, "
    "PRIMARY KEY (site, a, b)) /*PLACEMENT*/",
    "CREATE TABLE t2 (site integer, a integer, b integer, c integer, d bigint, "
    "PRIMARY KEY (site, a)) /*PLACEMENT*/",
    "CREATE TABLE t3 (site integer, a integer PRIMARY KEY, b integer, c integer, d integer)",
    "CREATE INDEX ON t1 (c, d)",
    "CREATE INDEX ON t2 (b DESC, c NULLS FIRST)",
    "CREATE INDEX ON t3 (site, b)",
    "INSERT INTO t1 SELECT n % 3 + 1, n / 3 % 4, n / 12, nullif(n % 7, 6), nullif(n % 4, 0) "
    "FROM generate_series(0, 23) n WHERE n % 11 <> 0",
    "INSERT INTO t2 SELECT n % 3 + 1, n / 3, nullif(n % 5, 4), nullif(n % 4, 3), n % 2 "
    "FROM generate_series(1, 14) n",
    "INSERT INTO t3 SELECT nullif(n % 4, 0), n, n % 3, nullif(n % 2, 0), 5 - n "
    "FROM generate_series(0, 5) n",
    "CREATE VIEW v1 AS SELECT t2.site, t2.a, t3.b, t2.c + 1 AS c, t3.d "
    "FROM t2 LEFT JOIN t3 ON t3.a = t2.b",
    "CREATE FUNCTION add_values(x numeric, y numeric) RETURNS numeric RETURN (x + y) % 6",
    "CREATE FUNCTION count_rows(x numeric) RETURNS bigint STABLE "
    "RETURN (SELECT count(*) FROM t2 WHERE b = x)",
]
CLEANUP = ["DROP TABLE t1, t2, t3 CASCADE", "DROP FUNCTION add_values"]
COLUMNS = ["site", "a", "b", "c", "d"]
KEYS = {"t1": ["site", "a", "b"], "t2": ["site", "a"], "t3": ["a"]}
OPERATORS = ["=", "=", "=", "<", "<=", ">", ">=", "<>"]
DIRECTIONS = ["", "", " DESC", " DESC NULLS LAST", " NULLS FIRST"]
MAX_TABLE_COUNT = 5


class QueryGenerator:
    """A `columns` argument lists the column references that an expression may use."""

    def __init__(self, seed):
        self.random = random.Random(seed)
        self.alias_numbers = itertools.count()
        self.table_budget = 0
        self.common_tables = {}

    def draw_statements(self):
        """Returns a query, or a transaction that writes and reads the result."""
        self.table_budget = self.random.randint(1, MAX_TABLE_COUNT)
        self.common_tables = {}
        if self.draw_chance(0.8):
            return [self.draw_query([], self.random.randint(1, 3), is_top_level=True)]
        table = self.random.choice(list(KEYS))
        write = self.random.choice([self.draw_insert, self.draw_update, self.draw_delete])(table)
        keeps_rows = write.startswith("UPDATE") and self.draw_chance(0.2)
        if self.draw_chance(0.3):
            self.common_tables["written"] = COLUMNS
            self.table_budget += 1
            write = f"WITH written AS ({write}) {self.draw_select([], 2)}"
        return ["BEGIN", write, f"SELECT * FROM {table}", "COMMIT" if keeps_rows else "ROLLBACK"]

    def draw_chance(self, probability):
        return self.random.random() < probability

    def draw_one(self, *weighted_functions):
        """Calls one of the functions, which alternate with their weights."""
        return self.random.choices(weighted_functions[1::2], weighted_functions[::2])[0]()

    def make_alias(self):
        return f"x{next(self.alias_numbers)}"

    def draw_constant(self):
        return self.random.choice(["NULL::integer", *map(str, [0, 1, 1, 2, 2, 3, 4] * 3)])

    def draw_column(self, columns):
        return self.random.choice(columns) if columns else self.draw_constant()

    def draw_value(self, columns, depth=0):
        def draw():
            return self.draw_value(columns, depth + 1)

        weight = 1 if depth < 2 else 0
        subquery_weight = weight if self.table_budget > 0 else 0
        return self.draw_one(
            12, lambda: self.draw_column(columns),
            2, self.draw_constant,
            2 * weight, lambda: f"({draw()} {self.random.choice('+-')} {draw()})",
            weight, lambda: f"{self.random.choice(['coalesce', 'nullif', 'greatest'])}"
                            f"({draw()}, {draw()})",
            weight, lambda: f"CASE WHEN {self.draw_condition(columns, depth + 1)} THEN {draw()} "
                            f"ELSE {draw()} END",
            weight / 2, lambda: f"add_values({draw()}, {draw()})",
            subquery_weight / 4, lambda: f"count_rows({draw()})",
            subquery_weight, lambda: f"(SELECT * FROM ({self.draw_query(columns, 1)}) "
                                     f"{self.make_alias()} ORDER BY 1 LIMIT 1)",
            subquery_weight, lambda: self.draw_aggregate_subquery(columns))

    def draw_aggregate_subquery(self, outer_columns):
        text, columns = self.draw_from(outer_columns)
        return (f"(SELECT {self.draw_aggregate(columns)} FROM {text}"
                f"{self.draw_where(columns, outer_columns)})")

    def draw_condition(self, columns, depth=0):
        def draw_value():
            return self.draw_value(columns, depth + 1)

        def draw_row(draw_field=lambda: self.draw_column(columns)):
            return f"({draw_field()}, {draw_field()})"

        def draw_constants():
            return draw_row(self.draw_constant)

        def combine(connective):
            operands = (self.draw_condition(columns, depth + 1) for _ in range(2))
            return f"({connective.join(operands)})"

        operator = self.random.choice(OPERATORS)
        negation = self.random.choice(["", "", "NOT "])
        weight = 1 if depth < 2 else 0
        subquery_weight = 2 * weight if self.table_budget > 0 else 0
        return self.draw_one(
            6, lambda: f"{self.draw_column(columns)} {operator} {self.draw_constant()}",
            3, lambda: f"{draw_value()} {operator} {draw_value()}",
            1, lambda: f"{draw_value()} IS {negation}NULL",
            1, lambda: f"{draw_value()} IS {negation}DISTINCT FROM {draw_value()}",
            1, lambda: f"{draw_value()} {negation}IN {draw_constants()}",
            1, lambda: f"{draw_value()} = ANY('{{1,{self.random.choice(['2', 'NULL'])}}}'::int[])",
            1, lambda: f"{draw_row()} {operator} {draw_constants()}",
            1, lambda: f"{draw_row()} {negation}IN {draw_row(draw_constants)}",
            weight, lambda: combine(" AND "),
            2 * weight, lambda: negation + combine(" OR "),
            subquery_weight, lambda: f"{negation}EXISTS ({self.draw_query(columns, 1)})",
            subquery_weight, lambda: f"{draw_value()} {negation}IN ({self.draw_query(columns, 1)})",
            subquery_weight / 3, lambda: f"{draw_row()} {negation}IN "
                                         f"({self.draw_query(columns, 2)})",
            subquery_weight / 3, lambda: f"{draw_value()} {operator} "
                                         f"{self.random.choice(['ANY', 'ALL'])} "
                                         f"({self.draw_query(columns, 1)})")

    def draw_equality(self, left_columns, right_columns):
        """Prefers columns of the same name, so that keys and sites are joined."""
        left = self.random.choice(left_columns)
        namesakes = [name for name in right_columns if name.split(".")[1] == left.split(".")[1]]
        is_namesake = namesakes and self.draw_chance(0.6)
        return f"{left} = {self.random.choice(namesakes if is_namesake else right_columns)}"

    def draw_where(self, columns, outer_columns, conditions=()):
        conditions = [*conditions]
        if outer_columns and self.draw_chance(0.6):
            conditions.append(self.draw_equality(columns, outer_columns))
        for _ in range(self.random.choice([0, 1, 1, 2])):
            conditions.append(self.draw_condition(
                columns + outer_columns if self.draw_chance(0.3) else columns))
        return f" WHERE {' AND '.join(conditions)}" if conditions else ""

    def draw_from_item(self, outer_columns, preceding_columns=()):
        """Returns the text and the columns of a table, subquery or function."""
        alias = self.make_alias()
        names = ["a", "b"]
        if self.table_budget > 0 and self.draw_chance(0.25):
            is_lateral = bool(preceding_columns) and self.draw_chance(0.5)
            query = self.draw_query(outer_columns + [*preceding_columns] * is_lateral, 2)
            text = f"{'LATERAL ' * is_lateral}({query}) {alias} (a, b)"
        elif self.table_budget < 0 or self.draw_chance(0.05):
            names = ["a"]
            bound = self.draw_column([*preceding_columns])
            text = self.random.choice([f"generate_series(1, least({bound}, 3)::int) {alias} (a)",
                                       f"(VALUES (1), (2), (NULL)) {alias} (a)"])
        else:
            self.table_budget -= 1
            table = self.random.choice([*KEYS, *KEYS, "v1", *[*self.common_tables] * 5])
            names = self.common_tables.get(table, COLUMNS)
            text = f"{table} {alias}"
        return text, [f"{alias}.{name}" for name in names]

    def draw_from(self, outer_columns):
        text, columns = self.draw_from_item(outer_columns)
        while self.table_budget > 0 and self.draw_chance(0.45):
            kind = self.random.choice(["", "", "", "LEFT ", "LEFT ", "RIGHT ", "FULL "])
            if self.draw_chance(0.15):
                right_text, right_columns = self.draw_from(outer_columns)
                right_text = f"({right_text})" if right_text.endswith(" ") else right_text
            else:
                right_text, right_columns = self.draw_from_item(
                    outer_columns, columns if kind in ("", "LEFT ") else ())
            conditions = [self.draw_equality(columns, right_columns)
                          for _ in range(self.random.choice([1, 1, 2]))]
            columns = columns + right_columns
            if self.draw_chance(0.3):
                conditions.append(self.draw_condition(columns, 1))
            text = f"{text} {kind}JOIN {right_text} ON {' AND '.join(conditions)} "
        return text, columns

    def draw_aggregate(self, columns, allows_distinct=True):
        # The argument has a column of its own query, or it would belong to the enclosing one.
        argument = f"{self.draw_column(columns)} + {self.draw_value(columns, 2)}"
        argument = argument if self.draw_chance(0.2) else self.draw_column(columns)
        distinct = "DISTINCT " if allows_distinct and self.draw_chance(0.15) else ""
        name = self.random.choice(["count", "sum", "min", "max"])
        call = "count(*)" if self.draw_chance(0.2) else f"{name}({distinct}{argument})"
        if self.draw_chance(0.15):
            call += f" FILTER (WHERE {self.draw_condition(columns, 2)})"
        return call

    def draw_order(self, keys):
        return ", ".join(f"{key}{self.random.choice(DIRECTIONS)}" for key in keys)

    def draw_window_call(self, columns):
        partition = f"PARTITION BY {self.draw_column(columns)} " if self.draw_chance(0.6) else ""
        value = self.draw_column(columns)
        order = self.draw_order([f"{self.draw_column(columns)}::integer"])
        mode = self.random.choice(["ROWS", "RANGE", "GROUPS"])
        bounds = ["UNBOUNDED PRECEDING", "2 PRECEDING", "1 PRECEDING", "CURRENT ROW",
                  "1 FOLLOWING", "2 FOLLOWING", "UNBOUNDED FOLLOWING"]
        start = self.random.randrange(len(bounds) - 1)
        end = self.random.randrange(max(start, 1), len(bounds))
        exclusion = self.random.choice(["NO OTHERS"] * 3 + ["CURRENT ROW", "GROUP", "TIES"])
        frame = f" {mode} BETWEEN {bounds[start]} AND {bounds[end]} EXCLUDE {exclusion}"
        if mode != "ROWS":
            call = self.random.choice(["rank()", "dense_rank()",
                                       *[self.draw_aggregate(columns, False)] * 4])
            return f"{call} OVER ({partition}ORDER BY {order}{frame * self.draw_chance(0.7)})"
        call = self.random.choice([
            "row_number()", "ntile(3)", f"lag({value})", f"lead({value}, 2, 0)",
            f"first_value({value})", f"last_value({value})", f"nth_value({value}, 2)",
            *[self.draw_aggregate(columns, False)] * 3])
        return f"{call} OVER ({partition}ORDER BY {self.draw_order(columns)}{frame})"

    def draw_select(self, outer_columns, column_count):
        text, columns = self.draw_from(outer_columns)
        where_clause = self.draw_where(columns, outer_columns)
        group_clause = ""
        if self.draw_chance(0.25):
            keys = list(dict.fromkeys(self.random.choices(columns, k=self.random.randint(0, 2))))
            outputs = [self.draw_value(keys, 1) if keys and self.draw_chance(0.5)
                       else self.draw_aggregate(columns) for _ in range(column_count)]
            if keys:
                form = self.random.choice(["", "", "", "", "ROLLUP ", "CUBE ", "GROUPING SETS "])
                group_clause = f" GROUP BY {form}({', '.join(keys)})"
                # PostgreSQL 15 takes a key that equals a constant for one, even where it is NULL.
                if form and where_clause:
                    where_clause = f" WHERE ({where_clause.removeprefix(' WHERE ')}) IS TRUE"
                if form and self.draw_chance(0.5):
                    outputs[0] = f"grouping({', '.join(keys)})"
            if self.draw_chance(0.3):
                group_clause += f" HAVING {self.draw_condition([*keys, 'count(*)'], 2)}"
        else:
            visible = columns + outer_columns if self.draw_chance(0.1) else columns
            outputs = [self.draw_value(visible) for _ in range(column_count)]
            if self.draw_chance(0.15):
                outputs[-1] = self.draw_window_call(columns)
        # PostgreSQL 15 takes two outputs of one column for one key of a grouping set.
        names = (f"{output}{' + 0' * outputs[:index].count(output)} AS c{index}"
                 for index, output in enumerate(outputs))
        return (f"SELECT {'DISTINCT ' * self.draw_chance(0.1)}{', '.join(names)} FROM {text}"
                f"{where_clause}{group_clause}")

    def draw_with(self, outer_columns, column_count):
        name = self.make_alias()
        query = self.draw_query(outer_columns, 2)
        if self.draw_chance(0.3):
            union, step = self.random.choice([("UNION", "t2.b"), ("UNION ALL", "r.a + 2")])
            definition = (
                f"RECURSIVE {name} (a, b) AS (SELECT a::bigint, b::bigint FROM ({query}) s (a, b) "
                f"{union} SELECT {step}, t2.d FROM {name} r JOIN t2 ON t2.a = r.a AND t2.site > 1)")
        else:
            definition = f"{name} (a, b) AS {'MATERIALIZED ' * self.draw_chance(0.2)}({query})"
        self.common_tables[name] = ["a", "b"]
        self.table_budget += 1
        body = self.draw_select(outer_columns, column_count)
        del self.common_tables[name]
        return f"WITH {definition} {body}"

    def draw_set_operation(self, outer_columns, column_count):
        operator = self.random.choice(["UNION", "UNION", "INTERSECT", "EXCEPT"])
        left, right = (self.draw_query(outer_columns, column_count) for _ in range(2))
        return f"({left}) {operator}{' ALL' * self.draw_chance(0.5)} ({right})"

    def draw_query(self, outer_columns, column_count, is_top_level=False):
        weight = 1 if self.table_budget > 1 else 0
        query = self.draw_one(8, lambda: self.draw_select(outer_columns, column_count),
                              weight, lambda: self.draw_with(outer_columns, column_count),
                              weight, lambda: self.draw_set_operation(outer_columns, column_count))
        if not self.draw_chance(0.4 if is_top_level else 0.15):
            return query
        query += f" ORDER BY {self.draw_order(range(1, column_count + 1))}"
        if query.startswith("SELECT x") and self.draw_chance(0.3):
            query = query.replace("SELECT", "SELECT DISTINCT ON (1)", 1)
        limits = ["", " LIMIT 3", " LIMIT 2 OFFSET 1", " OFFSET 2"]
        # PostgreSQL 15 fails with 21000 if it answers min() or max() from an index WITH TIES.
        if "min(" not in query and "max(" not in query:
            limits.append(" FETCH FIRST 2 ROWS WITH TIES")
        return query + self.random.choice(limits)

    def draw_insert(self, table):
        # Each key is proposed once, so the order of the rows does not matter.
        source = (f"SELECT abs(coalesce(a, 0)) % 3 + 1, abs(coalesce(a, 0)) AS k, 1, min(b), 0 "
                  f"FROM ({self.draw_query([], 2)}) s (a, b) GROUP BY abs(coalesce(a, 0))")
        action = self.random.choice([
            "NOTHING", "UPDATE SET c = excluded.c, d = w.d + 1 WHERE w.c IS DISTINCT FROM 1"])
        return (f"INSERT INTO {table} AS w {source} ON CONFLICT ({', '.join(KEYS[table])}) "
                f"DO {action} RETURNING w.*")

    def draw_update(self, table):
        columns = [f"w.{name}" for name in COLUMNS]
        source, conditions = "", []
        if self.draw_chance(0.4):
            # A row has at most one match.
            source = f" FROM (SELECT a, max(b) FROM ({self.draw_query([], 2)}) s (a, b) " \
                     "GROUP BY a) s (a, b)"
            conditions = [f"s.a = {self.random.choice(columns)}"]
            columns += ["s.a", "s.b"]
        return (f"UPDATE {table} w SET c = {self.draw_value(columns)} % 6, d = (w.d + 1) % 4"
                f"{source}{self.draw_where(columns, [], conditions)} RETURNING w.*")

    def draw_delete(self, table):
        columns = [f"w.{name}" for name in COLUMNS]
        source, conditions = "", []
        if self.draw_chance(0.4):
            text, source_columns = self.draw_from([])
            source, conditions = f" USING {text}", [self.draw_equality(columns, source_columns)]
            columns += source_columns
        return (f"DELETE FROM {table} w{source}{self.draw_where(columns, [], conditions)} "
                "RETURNING w.*")
