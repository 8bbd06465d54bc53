"""Makes Froe apply each write of Google's Bigtable clients once, however often they retry it."""

from froe_bigtable._wrappers import enable_idempotency_tokens

__all__ = ["enable_idempotency_tokens"]
