"""What a cluster must contain while its sites change, and the audit that compares the two."""
import contextlib
import itertools

from forced_recovery import commit_statement
from local_cluster import wait_until
from support import BY_SITE, RETRYABLE_ERRORS

ROWS_PER_WRITE = 4  # At each site.


def fetch_rows(cluster, sql):
    """Waits for the result of `sql` at any site that serves."""
    def try_query():
        sites = [node["site"] for node in cluster.get_nodes() if node["is_serving"]]
        return sites and cluster.poll_query(sql, site=sites[0], timeout_s=1)
    return wait_until(try_query, 120).fetchall()


def query_with_retries(connection, sql):
    def try_query():
        with contextlib.suppress(*RETRYABLE_ERRORS):
            return connection.execute(sql)
    return wait_until(try_query, 120).fetchall()


def list_sites(cluster, condition="site_state = 'active'"):
    return [site for site, in fetch_rows(
        cluster, f"SELECT DISTINCT site FROM interlock_topology WHERE {condition} ORDER BY 1")]


class SiteChangeModel:
    """Every table has the columns site and id."""

    def __init__(self):
        self.row_sites = {}  # By table, and then by id: the site that stores the row.
        self.keyed_tables = []  # Those with a site column, and a global key on id.
        self.fixed_sites = {}  # By each other table.
        self.sequence_values = set()
        self.ids = itertools.count(1)

    def add_tables(self, cluster, site):
        """Adds a key with the present modulus, its children, and a table at `site`."""
        number = len(self.keyed_tables)
        parent, child, fixed = f"trains{number}", f"wagons{number}", f"depots{number}"
        commit_statement(cluster.connect(site), f"""
            CREATE SEQUENCE IF NOT EXISTS numbers;
            CREATE TABLE {parent} (site int, id int UNIQUE, PRIMARY KEY (site, id)) {BY_SITE};
            CREATE TABLE {child} (site int, id int UNIQUE, note int,
                FOREIGN KEY (site, id) REFERENCES {parent} (site, id)) {BY_SITE};
            CREATE TABLE {fixed} (site int, id int UNIQUE)""")
        self.keyed_tables += [parent, child]
        self.fixed_sites[fixed] = site
        self.row_sites.update({parent: {}, child: {}, fixed: {}})

    def write_rows(self, cluster):
        """Inserts rows and takes sequence values at each site."""
        for site in list_sites(cluster):
            ids = list(itertools.islice(self.ids, ROWS_PER_WRITE))
            tables = self.keyed_tables + [table for table, fixed_site in self.fixed_sites.items()
                                          if fixed_site == site and table.startswith("depots")]
            connection = cluster.connect(site)
            commit_statement(connection, ";".join(
                f"INSERT INTO {table} (site, id) SELECT {site}, unnest(ARRAY{ids}) "
                "ON CONFLICT DO NOTHING" for table in tables))
            for table in tables:
                self.row_sites[table].update(dict.fromkeys(ids, site))
            values = set(query_with_retries(
                connection, "SELECT nextval('numbers') FROM generate_series(1, 100)"))
            assert not values & self.sequence_values, f"site {site} repeats sequence values"
            self.sequence_values |= values

    def move_rows(self, source, target):
        for sites in (*self.row_sites.values(), self.fixed_sites):
            sites.update({key: target for key, site in sites.items() if site == source})

    def discard_rows(self, lost_site, first_id=0):
        for table, sites in self.row_sites.items():
            self.row_sites[table] = {row_id: site for row_id, site in sites.items()
                                     if site != lost_site or row_id < first_id}

    def adopt_saved_rows(self, cluster, sites):
        """A row that the recovery of `sites` has saved may be missing from its table."""
        for table, name, site in fetch_rows(
                cluster, "SELECT object_name, recovered_table, site FROM interlock_recovery_report "
                         "WHERE kind = 'saved_rows'"):
            if name in self.row_sites:
                continue
            saved_ids = {row_id for row_id, in fetch_rows(cluster, f"SELECT id FROM {name}")}
            original = self.row_sites[table if table in self.row_sites else f"public.{table}"]
            assert site in sites and saved_ids == {
                row_id for row_id, row_site in original.items() if row_site == site}, name
            self.row_sites[name], self.fixed_sites[name] = dict.fromkeys(saved_ids, site), site
            for row_id in saved_ids - {row_id for row_id,
                                       in fetch_rows(cluster, f"SELECT id FROM {table}")}:
                del original[row_id]

    def audit_cluster(self, cluster):
        """Waits for the end of every job, and then checks the rows and the keys."""
        wait_until(lambda: not list_sites(cluster, "site_state NOT IN ('active', 'retired')"), 120)
        # After a forced removal, the topology's job lasts for as long as an advisory lock's lease.
        wait_until(lambda: not fetch_rows(
            cluster, "SELECT 1 FROM interlock_jobs WHERE end_time IS NULL AND description !~ "
                     "'^(add site|remove site|finish the last change)' UNION ALL "
                     "SELECT 1 FROM pg_index WHERE NOT indisvalid"), 120)
        sites = list_sites(cluster)
        connection = cluster.connect(sites[0])
        for table, row_sites in self.row_sites.items():
            rows = query_with_retries(connection, f"SELECT id, site FROM {table} ORDER BY id")
            assert [row_id for row_id, _ in rows] == sorted(row_sites), table
            if table not in self.keyed_tables or not rows:
                continue
            assert dict(rows) == row_sites, table
            lookup = f"SELECT id, site FROM {table} WHERE id IN ({', '.join(map(str, row_sites))})"
            assert sorted(query_with_retries(connection, lookup)) == rows, f"the key of {table}"
            duplicates = ", ".join(f"({min(set(sites) - {site})}, {row_id})"
                                   for row_id, site in rows)
            assert not query_with_retries(
                connection, f"INSERT INTO {table} (site, id) VALUES {duplicates} "
                            "ON CONFLICT (id) DO NOTHING RETURNING id"), f"duplicates in {table}"
        for table in self.keyed_tables[-2:]:  # A pending change would make this wait.
            commit_statement(connection, f"ALTER TABLE {table} ALTER id SET DEFAULT 0")
