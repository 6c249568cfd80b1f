"""A client of the S3 emulator, for damaging objects and injecting faults."""

import hashlib
import hmac
import json
import time
import urllib.request
from urllib.parse import quote, urlencode
from xml.etree import ElementTree

ACCESS_KEY = SECRET_KEY = "example"
BUCKET = "data"


class StoreClient:
    def __init__(self, port):
        self.port = port

    def send_request(self, method, target, body, headers):
        url = f"http://127.0.0.1:{self.port}{target}"
        request = urllib.request.Request(url, body, headers, method=method)
        with urllib.request.urlopen(request) as response:
            return response.read()

    def send_signed_request(self, method, key, query="", body=b""):
        path = quote(f"/{BUCKET}/{key}".rstrip("/"))
        timestamp = time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        body_hash = hashlib.sha256(body).hexdigest()
        headers = {
            "host": f"127.0.0.1:{self.port}",
            "x-amz-content-sha256": body_hash,
            "x-amz-date": timestamp,
        }
        names = ";".join(headers)
        header_lines = "".join(f"{name}:{value}\n" for name, value in headers.items())
        canonical = f"{method}\n{path}\n{query}\n{header_lines}\n{names}\n{body_hash}".encode()
        scope = f"{timestamp[:8]}/us-east-1/s3/aws4_request"
        text = f"AWS4-HMAC-SHA256\n{timestamp}\n{scope}\n{hashlib.sha256(canonical).hexdigest()}"
        signature = f"AWS4{SECRET_KEY}".encode()
        for part in [*scope.split("/"), text]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        headers["authorization"] = (
            f"AWS4-HMAC-SHA256 Credential={ACCESS_KEY}/{scope}, SignedHeaders={names}, "
            f"Signature={signature.hex()}"
        )
        return self.send_request(method, f"{path}?{query}".rstrip("?"), body, headers)

    def set_faults(self, **faults):
        self.send_request("PUT", "/_admin/faults", json.dumps(faults).encode(), {})

    def delay_responses(self, operation, key_substring):
        self.set_faults(
            operations=[operation],
            key_substring=key_substring,
            slow_response_probability=1,
            slow_response_delay={"min": "1500ms", "max": "1500ms"},
        )

    def list_keys(self, prefix=""):
        keys = []
        while True:
            query = {"list-type": 2, "prefix": prefix} | ({"start-after": keys[-1]} if keys else {})
            page = ElementTree.fromstring(self.send_signed_request("GET", "", urlencode(query)))
            keys += [element.text for element in page.findall("{*}Contents/{*}Key")]
            if page.find("{*}IsTruncated").text != "true":
                return keys

    def read_objects(self, prefix=""):
        return {key: self.send_signed_request("GET", key) for key in self.list_keys(prefix)}

    def put_object(self, key, data):
        self.send_signed_request("PUT", key, body=data)

    def delete_object(self, key):
        self.send_signed_request("DELETE", key)
