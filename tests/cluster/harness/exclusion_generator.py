"""Adds a range column and an exclusion constraint to each table of write_generator.py.

Two ranges overlap only if their codes have the same tens digit. An UPDATE that maps one code to
those ten leaves the others there unchanged, so its result does not depend on the order of the rows.
"""
from write_generator import TABLE_NAMES, WriteGenerator

# The bound for an integer, by range type.
BOUNDS = {
    "int4range": "({}) * 37 - 500",
    "int8range": "({})::bigint * 4294967291",
    "numrange": "({}) * 0.25 - 3",
    "daterange": "date '1999-12-20' + ({})",
    "tsrange": "timestamp '2027-01-01' + ({}) * interval '25 minutes'",
}


class ExclusionGenerator(WriteGenerator):
    def __init__(self, seed, is_mirrored):
        super().__init__(seed, is_mirrored)
        self.constraints = {}  # Definitions, by table name.
        self.type_name = self.choose(*BOUNDS)

    def draw_table(self, name):
        if not self.tables:
            yield "CREATE EXTENSION btree_gist"
        yield from super().draw_table(name)
        has_site = "replicated" not in self.tables[-1].placement
        type_name = self.type_name
        # The initial rows of one site have codes that differ by 3.
        width = "2" if has_site else "CASE WHEN code > 9 THEN 2 ELSE 0 END"
        lower, upper = (BOUNDS[type_name].format(number)
                        for number in ("code", f"least(code + {width}, code / 10 * 10 + 9)"))
        period = (f"CASE WHEN code >= 0 THEN {type_name}({lower}, {upper}, "
                  f"'{self.choose('[]', '[]', '[)', '(]')}') END")
        yield (f"ALTER TABLE {name} ADD COLUMN period {type_name} "
               f"GENERATED ALWAYS AS ({period}) STORED")
        keys = [f"{self.choose('period', f'({period})')} WITH &&", *["site WITH ="] * has_site]
        self.random.shuffle(keys)
        self.constraints[name] = (f"{name}_slots EXCLUDE USING gist ({', '.join(keys)}) "
                                  + self.choose("", "", "WHERE (code % 10 <> 5)"))
        yield f"ALTER TABLE {name} ADD CONSTRAINT {self.constraints[name]}"

    def draw_condition(self):
        if self.draw_flag(0.7):
            return super().draw_condition()
        key = self.draw_key()
        lower, upper = (BOUNDS[self.type_name].format(number)
                        for number in (key, key + self.choose(0, 1, 5, 30)))
        period = (f"{self.type_name}({self.choose(lower, lower, 'NULL')}, {upper}, "
                  f"'{self.choose('[]', '[)', '()')}')")
        return (self.choose(f"t.period && {period}", f"{period} && t.period",
                            f"t.period @> ({lower})")
                + self.choose("", " AND t.code % 10 <> 5", " AND t.site IN (1, 2)"))

    def draw_conflict_clause(self, table, is_single_row=False):
        if self.draw_flag(0.3):
            target = self.choose("", f"ON CONSTRAINT {table.name}_slots")
            return f"ON CONFLICT {target} DO NOTHING"
        return super().draw_conflict_clause(table, is_single_row)

    def draw_schema_change(self):
        if self.draw_flag(0.7):
            return super().draw_schema_change()
        name = self.choose(*TABLE_NAMES)
        return (f"ALTER TABLE {name} DROP CONSTRAINT {name}_slots, "
                f"ADD CONSTRAINT {self.constraints[name]}")

    def list_refill_statements(self):
        """An entry without a row lowers the row count."""
        return [text + " ON CONFLICT DO NOTHING" * text.startswith("INSERT")
                for text in super().list_refill_statements()]
