"""Adds notifications on the channel `events` to the triggers, routines and transactions of
write_generator.py. Their order within a transaction depends on that of the rows."""
from exclusion_generator import ExclusionGenerator
from write_generator import TABLE_NAMES


class NotificationGenerator(ExclusionGenerator):
    def draw_schema(self):
        *statements, commit = super().draw_schema()
        return [*statements,
                "CREATE FUNCTION announce() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN "
                "PERFORM pg_notify('events', NEW.entry); NOTIFY events, 'audited'; RETURN NEW; "
                "END $$",
                f"CREATE TRIGGER announce {self.choose('BEFORE', 'AFTER')} INSERT ON audit_log "
                "FOR EACH ROW EXECUTE FUNCTION announce()", commit]

    def draw_before_body(self, table, event):
        body = super().draw_before_body(table, event)
        table.allows_do_update &= event != "UPDATE"
        return body + "; PERFORM pg_notify('events', concat_ws(' ', TG_NAME, OLD.id, NEW.id))"

    def draw_routine_call(self, table):
        call = super().draw_routine_call(table)
        name = self.draw_name("block")
        self.definitions[-1] = (
            self.definitions[-1].replace("\nBEGIN ", f"\nBEGIN NOTIFY events, '{name}'; ")
            .replace("THEN error_count", "THEN NOTIFY events, 'handled'; error_count"))
        return call

    def draw_statement(self):
        if self.draw_flag(0.7):
            return super().draw_statement()
        call = "pg_notify('events', concat_ws(' ', t.site, t.id, t.amount))"
        write = self.draw_write(self.random.choice(self.tables))
        return self.choose(
            f"NOTIFY events, '{self.draw_key()}'", "NOTIFY other",
            f"SELECT {call} FROM {self.choose(*TABLE_NAMES)} t WHERE {self.draw_condition()}",
            f"/* unordered */ {write} RETURNING {call}",
            f"WITH written AS ({write} RETURNING t.*) SELECT {call} FROM written t")
