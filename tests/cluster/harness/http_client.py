"""Requests to a node's HTTP port."""
import base64
import http.client
import json
import ssl


def get_authority_path(cluster):
    return cluster.directory / "certificates" / "ca.crt"


def get_credentials(cluster):
    status = cluster.get_status()
    return f"{status['user']}:{status['password']}"


def fetch_path(cluster, node, path, credentials=None, use_tls=False, source_host=""):
    """Returns the status and the text of the response. `node` is an entry of `local status`."""
    address = (node["host"], node["http_port"])
    options = {"timeout": 30, "source_address": (source_host, 0)}
    if use_tls:
        context = ssl.create_default_context(cafile=get_authority_path(cluster))
        connection = http.client.HTTPSConnection(*address, context=context, **options)
    else:
        connection = http.client.HTTPConnection(*address, **options)
    headers = {}
    if credentials is not None:
        headers["Authorization"] = "Basic " + base64.b64encode(credentials.encode()).decode()
    try:
        connection.request("GET", path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()
    finally:
        connection.close()


def fetch_status(cluster, node, query=""):
    status, text = fetch_path(cluster, node, "/status" + query, get_credentials(cluster))
    assert status == 200, text
    return json.loads(text)
