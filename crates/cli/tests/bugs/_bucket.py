"""A mock store on loopback, with the bucket `lake`."""

import logging
import threading

import boto3
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

ENDPOINT = "http://127.0.0.1:10900"
AWS = {"AWS_ENDPOINT": ENDPOINT, "AWS_ALLOW_HTTP": "true", "AWS_ACCESS_KEY_ID": "test", "AWS_SECRET_ACCESS_KEY": "test"}

moto = DomainDispatcherApplication(create_backend_app)


def start(serve=moto):
    """Returns a client of the store. `serve` is a WSGI application that may stand in front of `moto`."""
    logging.getLogger("werkzeug").disabled = True
    threading.Thread(target=make_server("127.0.0.1", 10900, serve, threaded=True).serve_forever, daemon=True).start()
    s3 = boto3.client("s3", "us-east-1", endpoint_url=ENDPOINT, aws_access_key_id="test", aws_secret_access_key="test")
    s3.create_bucket(Bucket="lake")
    return s3
