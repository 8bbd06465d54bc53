"""Delays the failure of an attempt that Froe may still apply, until its caller lease has ended.

Otherwise the program's next read could miss a write that a later read returns.
"""

import asyncio
import inspect
import time
from collections.abc import Awaitable, Callable
from typing import Any

from grpc import StatusCode

# The delay of AbandonedWriteInterceptor in froe-client.
_EXPIRY_DELAY_SECONDS = 1

# gRPC creates these itself, and does not tell whether a server has sent them.
_UNANSWERED_CODES = {
    StatusCode.CANCELLED,
    StatusCode.DEADLINE_EXCEEDED,
    StatusCode.INTERNAL,
    StatusCode.UNAVAILABLE,
    StatusCode.UNKNOWN,
}


def delay_unanswered_failure(original: Callable[..., Any], *arguments: Any, **keywords: Any) -> Any:
    """Calls `original`, which sends a write, and may be a coroutine function."""
    if inspect.iscoroutinefunction(original):
        return _await_write(original(*arguments, **keywords))
    try:
        return original(*arguments, **keywords)
    except Exception as error:
        if _is_unanswered(error):
            time.sleep(_EXPIRY_DELAY_SECONDS)
        raise


async def _await_write(write: Awaitable[object]) -> object:
    try:
        return await write
    except (Exception, asyncio.CancelledError) as error:
        if isinstance(error, asyncio.CancelledError) or _is_unanswered(error):
            await asyncio.sleep(_EXPIRY_DELAY_SECONDS)
        raise


def _is_unanswered(error: Exception) -> bool:
    # The classic API replaces the error of an attempt that it may retry.
    return any(
        getattr(candidate, "grpc_status_code", None) in _UNANSWERED_CODES
        for candidate in (error, error.__context__)
    )
