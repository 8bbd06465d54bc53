"""Delays the failure of an attempt that Froe may still apply, until its caller lease has ended.

Otherwise the program's next read could miss a write that a later read returns.
"""

import asyncio
import inspect
import time
import traceback
from collections.abc import Awaitable, Callable, Collection
from typing import Any

from grpc import StatusCode

# The delay of AbandonedWriteInterceptor in froe-client.
_EXPIRY_DELAY_SECONDS = 1

_BATCH_TASKS_NAME = "froe_batch_tasks"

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
    except BaseException as error:
        # A signal handler can raise any type, so only the library's errors can be Froe's answer.
        if not type(error).__module__.startswith("google.") or _is_unanswered(error):
            # gRPC cancels a streaming call only when its iterator is freed; these frames retain it.
            traceback.clear_frames(error.__traceback__)
            _sleep_uninterruptibly()
        raise


def _sleep_uninterruptibly() -> None:
    """Raises the exception of a signal handler, such as `KeyboardInterrupt`, after the delay."""
    end_seconds = time.monotonic() + _EXPIRY_DELAY_SECONDS
    interrupt = None
    while (remaining_seconds := end_seconds - time.monotonic()) > 0:
        try:
            time.sleep(remaining_seconds)
        except BaseException as error:
            interrupt = error
    if interrupt:
        raise interrupt


async def _await_write(write: Awaitable[object]) -> object:
    try:
        return await write
    except (Exception, asyncio.CancelledError) as error:
        if isinstance(error, asyncio.CancelledError) or _is_unanswered(error):
            loop = asyncio.get_running_loop()
            expiry = loop.create_future()
            loop.call_later(_EXPIRY_DELAY_SECONDS, expiry.set_result, None)
            await _wait_uninterruptibly([expiry])
        raise


async def track_batch(
    original: Callable[..., Any], batcher: Any, *arguments: Any, **keywords: Any
) -> object:
    """Wraps the coroutine that an async batcher runs as a task for each batch."""
    tasks = vars(batcher).setdefault(_BATCH_TASKS_NAME, set())
    task = asyncio.current_task()
    tasks.add(task)
    try:
        return await original(batcher, *arguments, **keywords)
    finally:
        tasks.remove(task)


async def close_batcher(original: Callable[..., Any], batcher: Any) -> object:
    """A flush that is cancelled while it waits for flow control leaves its batches running."""
    try:
        return await original(batcher)
    except asyncio.CancelledError:
        tasks = list(vars(batcher).get(_BATCH_TASKS_NAME, ()))
        for task in tasks:
            task.cancel()
        await _wait_uninterruptibly(tasks)
        raise


async def _wait_uninterruptibly(futures: Collection[asyncio.Future[Any]]) -> None:
    """Raises a cancellation of the current task only after all `futures` have completed."""
    cancellation = None
    while not all(future.done() for future in futures):
        try:
            await asyncio.wait(futures)
        except asyncio.CancelledError as error:
            cancellation = error
    if cancellation:
        raise cancellation


def _is_unanswered(error: BaseException) -> bool:
    # The classic API replaces the error of an attempt that it may retry.
    return any(
        getattr(candidate, "grpc_status_code", None) in _UNANSWERED_CODES
        for candidate in (error, error.__context__)
    )
