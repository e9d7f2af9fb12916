"""SQLAlchemy, Alembic and pandas."""

import pandas
import sqlalchemy as sa
from alembic.autogenerate import compare_metadata
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import orm
from sqlalchemy.dialects.postgresql import ARRAY, JSONB

Base = orm.declarative_base()


class Customer(Base):
    __tablename__ = "customers"
    __table_args__ = (sa.CheckConstraint("credit >= 0", name="has_credit"), {"comment": "Payers"})
    id = sa.Column(sa.BigInteger, sa.Identity(), primary_key=True)
    name = sa.Column(sa.String(40), nullable=False, unique=True, comment="Legal name")
    credit = sa.Column(sa.Numeric(12, 2), server_default=sa.text("0"))
    bookings = orm.relationship("Booking", passive_deletes=True, cascade="all")


class Booking(Base):
    __tablename__ = "bookings"
    __table_args__ = (sa.Index("open_bookings", "id", postgresql_where=sa.text("state = 'open'")),)
    id = sa.Column(sa.Integer, primary_key=True)
    customer_id = sa.Column(sa.ForeignKey("customers.id", ondelete="CASCADE"), index=True)
    state = sa.Column(sa.Enum("open", "done", name="state"), server_default="open")
    cargo = sa.Column(JSONB)
    stops = sa.Column(ARRAY(sa.Text))
    booked_at = sa.Column(sa.DateTime(timezone=True), server_default=sa.func.now())


def print_schema(engine):
    inspector = sa.inspect(engine)
    print(inspector.get_schema_names(), inspector.get_enums(), inspector.get_view_names())
    for table in sorted(inspector.get_table_names()):
        for part in ("columns", "pk_constraint", "foreign_keys", "indexes", "unique_constraints",
                     "check_constraints", "table_comment"):
            print(table, getattr(inspector, f"get_{part}")(table))


driver = "psycopg2" if sa.__version__.startswith("1.") else "psycopg"
engine = sa.create_engine(f"postgresql+{driver}://")
Base.metadata.create_all(engine)
Base.metadata.create_all(engine)
print_schema(engine)

with orm.Session(engine) as session, session.begin():
    session.add(Customer(name="a", bookings=[Booking(cargo={"t": 2}, stops=["x"]), Booking()]))
    try:
        with session.begin_nested():
            session.add(Booking(customer_id=99))
    except sa.exc.IntegrityError as error:
        print(error.orig)
    print([(each.state, each.cargo, each.stops) for each in session.query(Booking).order_by("id")])

with engine.begin() as connection:
    context = MigrationContext.configure(
        connection, opts={"compare_type": True, "compare_server_default": True})
    print(compare_metadata(context, Base.metadata))
    operations = Operations(context)
    operations.add_column("customers", sa.Column("email", sa.String(20), server_default="none"))
    operations.alter_column("customers", "name", new_column_name="legal_name", type_=sa.Text)
    operations.alter_column("customers", "credit", type_=sa.Numeric(14, 3))
    operations.create_unique_constraint("one_email", "customers", ["email"])
    operations.drop_index("open_bookings")
    print(len(compare_metadata(context, Base.metadata)))
print_schema(engine)

frame = pandas.DataFrame({"day": pandas.to_datetime(["2027-01-01"]), "tonnes": [1.5]})
for mode in ("fail", "replace", "append"):
    frame.to_sql("loads", engine, if_exists=mode)
print(pandas.read_sql_table("loads", engine).to_csv())
Base.metadata.drop_all(engine)
print("done")
