"""Runs `interlock import`."""
from servers import run_interlock


def import_file(cluster, schema, table, path, *options):
    url = f"{cluster.get_url()} options='-c search_path={schema}'"
    return run_interlock("import", "--url", url, "--table", table, path, *options, check=False)
