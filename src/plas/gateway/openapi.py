"""The OpenAPI description, generated from the structs that the handlers decode and encode."""

import re
from http import HTTPStatus
from importlib.metadata import version
from typing import Any

import msgspec

from plas.gateway import native, native_bodies
from plas.gateway.compatible import chat, messages, models, stored_responses, text_completions
from plas.gateway.compatible.errors import select_error_type
from plas.gateway.compatible.messages_items import InputMessage
from plas.gateway.compatible.messages_request import MessagesRequest
from plas.gateway.compatible.responses_bodies import Response
from plas.gateway.compatible.responses_items import InputItem
from plas.gateway.compatible.responses_request import ResponsesRequest
from plas.gateway.identifiers import ID_PATTERN, MAX_ID_LENGTH
from plas.gateway.lenient_messages import LenientMessage
from plas.gateway.native import CALL_PATH, PROGRAM_PATH
from plas.gateway.operations.cluster_status import MAX_PROMPT_TOKENS, ClusterStatus
from plas.gateway.operations.tenants import TENANT_PATH, TenantDeletion
from plas.gateway.operations.usage import FILTER_NAMES, UsageResponse
from plas.gateway.sampling import ChatTool, JsonObject

_ID_SCHEMA = {"type": "string", "minLength": 1, "maxLength": MAX_ID_LENGTH, "pattern": ID_PATTERN}
_PATH_SCHEMAS = {"response_id": {"type": "string", "pattern": "^resp_[A-Za-z0-9_-]+$"}}
_QUERY_SCHEMAS = {
    "wait_s": {"type": "number", "minimum": 0, "maximum": native.MAX_WAIT_S, "default": 0},
    "after": {"type": "integer", "minimum": 0, "maximum": native.MAX_SEQUENCE, "default": 0},
    "prompt_tokens": {"type": "integer", "minimum": 1, "maximum": MAX_PROMPT_TOKENS},
    "model": _ID_SCHEMA,
    "session_id": {"type": "string"},
    "tenant": _ID_SCHEMA,
    "start_date": {"type": "string", "format": "date"},
    "end_date": {"type": "string", "format": "date"},
    "limit": {
        "type": "integer",
        "minimum": 1,
        "maximum": native.MAX_PAGE_SIZE,
        "default": native.DEFAULT_PAGE_SIZE,
    },
}
_COMMON_ERRORS = (400, 401, 503)
_PROGRAM_ERRORS = (*_COMMON_ERRORS, 404, 410, 500)
_SUBMIT_ERRORS = (*_COMMON_ERRORS, 404, 410, 413, 422, 429, 500)


class Health(msgspec.Struct):
    status: str


class Endpoint(msgspec.Struct):
    method: str
    path: str
    name: str
    summary: str
    response_type: Any
    """None for plain text."""
    error_statuses: tuple[int, ...]
    request_type: Any = None
    query_names: tuple[str, ...] = ()
    is_completion: bool = False


def _describe_completion(path: str, name: str, request_type: Any, response_type: Any) -> Endpoint:
    summary = "Run a call and wait for its result, or stream it"
    errors = (*_SUBMIT_ERRORS, 502)
    return Endpoint("post", path, name, summary, response_type, errors, request_type, (), True)


def _list_endpoints() -> list[Endpoint]:
    call, program = native_bodies.CallResponse, native_bodies.ProgramResponse
    results, errors = native_bodies.ResultsResponse, _PROGRAM_ERRORS
    return [
        Endpoint(
            "put",
            CALL_PATH,
            "submit_call",
            "Submit a call, or repeat its submission",
            call,
            _SUBMIT_ERRORS,
            native_bodies.CallRequest,
            ("wait_s", "model"),
        ),
        Endpoint(
            "get", CALL_PATH, "get_call", "Get a call", call, errors, None, ("wait_s", "model")
        ),
        Endpoint(
            "post",
            f"{CALL_PATH}/cancel",
            "cancel_call",
            "Cancel a call",
            call,
            errors,
            None,
            ("model",),
        ),
        Endpoint(
            "get",
            f"{PROGRAM_PATH}/results",
            "get_results",
            "List final calls in sequence order",
            results,
            errors,
            query_names=("after", "limit", "wait_s"),
        ),
        Endpoint("get", PROGRAM_PATH, "get_program", "Get a program", program, errors),
        Endpoint(
            "post",
            f"{PROGRAM_PATH}/finish",
            "finish_program",
            "End it",
            program,
            errors,
            None,
            ("model",),
        ),
        Endpoint(
            "delete",
            PROGRAM_PATH,
            "delete_program",
            "Delete its content",
            program,
            errors,
            None,
            ("model",),
        ),
        _describe_completion(
            "/v1/chat/completions",
            "create_chat_completion",
            chat.ChatRequest[LenientMessage, list[ChatTool] | None],
            chat.ChatCompletion,
        ),
        _describe_completion(
            "/v1/completions",
            "create_completion",
            text_completions.TextRequest,
            text_completions.TextCompletion,
        ),
        _describe_completion(
            "/v1/responses", "create_response", ResponsesRequest[InputItem], Response
        ),
        Endpoint(
            "get",
            stored_responses.RESPONSE_PATH,
            "retrieve_response",
            "Get a stored response",
            Response,
            (*_COMMON_ERRORS, 404, 500),
        ),
        Endpoint(
            "delete",
            stored_responses.RESPONSE_PATH,
            "delete_response",
            "Delete a stored response",
            stored_responses.DeletedResponse,
            (*_COMMON_ERRORS, 404, 500),
        ),
        Endpoint(
            "post",
            stored_responses.INPUT_TOKENS_PATH,
            "count_input_tokens",
            "Count the tokens of a prompt",
            stored_responses.InputTokenCount,
            (*_COMMON_ERRORS, 404, 413, 500),
            ResponsesRequest[InputItem],
        ),
        _describe_completion(
            "/v1/messages",
            "create_message",
            MessagesRequest[InputMessage],
            messages.MessageResponse,
        ),
        Endpoint(
            "post",
            "/v1/messages/count_tokens",
            "count_message_tokens",
            "Estimate the tokens of a prompt",
            messages.TokenCountResponse,
            (*_COMMON_ERRORS, 404, 413),
            MessagesRequest[InputMessage],
        ),
        Endpoint(
            "get", "/v1/models", "list_models", "List models", models.ModelList, _COMMON_ERRORS
        ),
        Endpoint(
            "get",
            models.MODEL_PATH,
            "get_model",
            "Get a model",
            models.Model,
            (*_COMMON_ERRORS, 404),
        ),
        Endpoint(
            "delete",
            TENANT_PATH,
            "delete_tenant",
            "Delete a tenant's programs; repeat it after status 202",
            TenantDeletion,
            (*_COMMON_ERRORS, 403, 404),
        ),
        Endpoint(
            "get",
            "/v1/cluster",
            "get_cluster",
            "Get the status",
            ClusterStatus,
            _COMMON_ERRORS,
            query_names=("prompt_tokens",),
        ),
        Endpoint(
            "get",
            "/v1/usage",
            "get_usage",
            "Get usage",
            UsageResponse,
            (*_COMMON_ERRORS, 403),
            query_names=FILTER_NAMES,
        ),
        Endpoint("get", "/metrics", "get_metrics", "Get Prometheus metrics", None, (401, 403)),
        Endpoint("get", "/health", "check_health", "Check the shards' owners", Health, (503,)),
    ]


def build_openapi_document(is_authenticated: bool) -> JsonObject:
    endpoints = _list_endpoints()
    types = list(
        {
            body_type: None
            for e in endpoints
            for body_type in (e.request_type, e.response_type, select_error_type(e.path))
        }
    )
    schemas, components = msgspec.json.schema_components(
        types, ref_template="#/components/schemas/{name}"
    )
    schemas_by_type = dict(zip(types, schemas, strict=True))
    paths: dict[str, JsonObject] = {}
    for endpoint in endpoints:
        operation = _describe_operation(endpoint, schemas_by_type, is_authenticated)
        paths.setdefault(endpoint.path, {})[endpoint.method] = operation
    return {
        "openapi": "3.1.0",
        "info": {"title": "plas", "version": version("plas")},
        "paths": paths,
        "components": {
            "schemas": components,
            "securitySchemes": {"bearer": {"type": "http", "scheme": "bearer"}},
        },
    }


def _describe_operation(
    endpoint: Endpoint, schemas: dict[Any, JsonObject], is_authenticated: bool
) -> JsonObject:
    def describe_body(body_type: Any) -> JsonObject:
        if body_type is None:
            return {"text/plain": {}}
        return {"application/json": {"schema": schemas[body_type]}}

    content = describe_body(endpoint.response_type)
    parameters = [
        {
            "name": name,
            "in": "path",
            "required": True,
            "schema": _PATH_SCHEMAS.get(name, _ID_SCHEMA),
        }
        for name in re.findall(r"\{(\w+)\}", endpoint.path)
    ]
    query_names = endpoint.query_names + ("session_id",) * endpoint.path.startswith(PROGRAM_PATH)
    parameters += [
        {"name": name, "in": "query", "schema": _QUERY_SCHEMAS[name]} for name in query_names
    ]
    if endpoint.is_completion:
        content["text/event-stream"] = {}
        parameters += [
            {"name": name, "in": "header", "schema": {"type": "string"}}
            for name in ("X-Program-Id", "X-Session-Id", "X-Call-Id")
        ]
    statuses = {"200": {"description": "OK", "content": content}}
    if endpoint.response_type is native_bodies.CallResponse:
        statuses["202"] = {"description": "The call is admitted and not final", "content": content}
    elif endpoint.response_type is TenantDeletion:
        statuses["202"] = {"description": "Some programs can remain", "content": content}
    for status in sorted(endpoint.error_statuses):
        statuses[str(status)] = {
            "description": HTTPStatus(status).phrase,
            "content": describe_body(select_error_type(endpoint.path)),
        }
    operation: JsonObject = {
        "operationId": endpoint.name,
        "summary": endpoint.summary,
        "parameters": parameters,
        "responses": statuses,
    }
    if endpoint.request_type is not None:
        body = describe_body(endpoint.request_type)
        operation["requestBody"] = {"required": True, "content": body}
    if is_authenticated and 401 in endpoint.error_statuses:
        operation["security"] = [{"bearer": []}]
    return operation
