"""The messages of the local protocol, as `generate.py` wrote them."""
