"""With API keys, no server gets a media URL unless the operator has allowed its host."""

import json

import pytest

from plas.gateway.http.exchange import HttpError
from plas.gateway.media_urls import MediaUrlValidator
from plas.launcher.cluster import encode_config
from plas.protocol import calls
from plas.protocol.chat import ChatMessage, decompress_content
from plas.runtime.config import AuthSettings, CellSettings, ClusterConfig

KEYS, HEADERS = {"key": "tenant"}, {"x-api-key": "key"}
URL, DATA_URL = "http://private.invalid/a.png", "data:image/png;base64,AAAA"


def build_chat_body(url, role="user"):
    content = [{"type": "image_url", "image_url": {"url": url}}]
    return {"messages": [{"role": role, "content": content}]}


def build_messages_body(url):
    image = {"type": "image", "source": {"type": "url", "url": url}}
    result = {"type": "tool_result", "tool_use_id": "t", "content": [image]}
    return {"messages": [{"role": "user", "content": [result]}]}


def build_responses_body(url):
    return {"input": [{"role": "user", "content": [{"type": "input_image", "image_url": url}]}]}


ROUTES = [
    ("PUT", "/v1/programs/p/calls/c", build_chat_body),
    ("POST", "/v1/chat/completions", build_chat_body),
    ("POST", "/v1/messages", build_messages_body),
    ("POST", "/v1/messages/count_tokens", build_messages_body),
    ("POST", "/v1/responses", build_responses_body),
    ("POST", "/v1/responses/input_tokens", build_responses_body),
]


def check_part(part, allowed_hosts=("media.invalid", "::1")):
    MediaUrlValidator(allowed_hosts).check_call([ChatMessage("user", [part])], None)


@pytest.mark.parametrize(("method", "path", "build_body"), ROUTES)
def test_remote_url_gets_400_on_every_route(start_scripted, method, path, build_body):
    scripted = start_scripted(auth=AuthSettings(KEYS))
    request = scripted.send(method, path, build_body(URL), HEADERS)
    if method == "PUT":
        lookup = scripted.owner.receive(calls.Submit)
        assert lookup.is_lookup
        scripted.owner.send_error(lookup, "program_not_found")
    assert request.read_error() == (400, "media_url_not_allowed")
    assert not scripted.owner.has_request()


@pytest.mark.parametrize(("method", "path", "build_body"), ROUTES)
@pytest.mark.parametrize(
    ("auth", "url"),
    [
        (AuthSettings(KEYS), DATA_URL),
        (AuthSettings(KEYS, allowed_media_hosts=["Private.invalid"]), URL),
        (AuthSettings(KEYS, allowed_media_hosts=["*"]), URL),
        (AuthSettings(), URL),
    ],
)
def test_permitted_media_is_forwarded(start_scripted, method, path, build_body, auth, url):
    scripted = start_scripted(auth=auth)
    response = scripted.send(method, path, build_body(url), HEADERS)
    request = scripted.owner.receive(calls.Submit | calls.CountTokens)
    assert url.encode() in decompress_content(request.content)
    scripted.owner.send_error(request, "model_not_found")
    assert response.read_json()[0] == 404


def test_url_in_an_unknown_history_gets_400(start_scripted):
    scripted, body = start_scripted(auth=AuthSettings(KEYS)), build_chat_body(URL)
    body["messages"] += [
        {"role": role, "content": "a" * 9000} for role in ["assistant", "user"] * 3
    ]
    request = scripted.send("POST", "/v1/chat/completions", body, HEADERS)
    submit = scripted.owner.receive(calls.Submit)
    assert URL.encode() not in decompress_content(submit.content)
    scripted.owner.send_error(submit, "base_unknown")
    assert request.read_error() == (400, "media_url_not_allowed")


@pytest.mark.parametrize(
    ("old", "new"),
    [
        ('"content"', '"\\u0063ontent"'),
        ('"content"', '"content": "text", "content"'),
        ('"url"', f'"url": "{DATA_URL}", "\\u0075rl"'),
    ],
)
def test_escaped_and_repeated_keys_hide_no_url(start_scripted, old, new):
    scripted, body = start_scripted(auth=AuthSettings(KEYS)), json.dumps(build_chat_body(URL))
    request = scripted.send("POST", "/v1/chat/completions", body.replace(old, new), HEADERS)
    assert request.read_error() == (400, "media_url_not_allowed")


@pytest.mark.parametrize(
    "part",
    [
        {"image_url": URL},
        {"type": "text", "text": "a", "uuid": "u", "image_url": {"url": URL}},
        {"type": "input_image", "image_url": URL},
        {"type": "audio_url", "audio_url": {"url": URL}},
        {"type": "video_url", "video_url": {"url": URL}},
        {"type": "input_audio", "input_audio": {"data": URL, "format": "wav"}},
        {"type": "input_video", "input_video": {"url": URL}},
        {"type": "file", "file": {"file_data": URL}},
        {"type": "video", "video": [DATA_URL, URL]},
    ],
)
def test_every_form_of_a_media_part_is_checked(part):
    with pytest.raises(HttpError, match="private"):
        check_part(part)


@pytest.mark.parametrize(
    "extensions", [{"image_data": [URL]}, {"mm_processor_kwargs": {"videos": [[URL]]}}]
)
def test_options_are_checked(extensions):
    with pytest.raises(HttpError, match="private"):
        MediaUrlValidator(()).check_call([], extensions)


@pytest.mark.parametrize(
    "url",
    [
        "http://media.invalid@private.invalid/",
        "http://media.invalid:80@private.invalid/",
        "http://private.invalid\\@media.invalid/",
        "http://media.invalid\\.private.invalid/",
        "http://media.invalid.private.invalid/",
        "http://media.invalid\n.private.invalid/",
        "http://private.invalid/#media.invalid",
        " " * 5000 + URL,
        "ftp://media.invalid/a",
        "file:///data/scan",
        "/data/scan",
        "scan.png",
        "media.invalid",
    ],
)
def test_other_hosts_and_local_paths_are_rejected(url):
    with pytest.raises(HttpError):
        check_part({"image_url": {"url": url}})


@pytest.mark.parametrize(
    "part",
    [
        {"image_url": {"url": "HTTPS://MEDIA.invalid:8443/a@b?c", "detail": "low"}},
        {"image_url": {"url": "http://[::1]/a"}},
        {"image_url": {"url": "/9j/4AAQ"}},
        {"video_url": {"url": "AAAA" * 2000}},
        {"image_url": None, "uuid": "u"},
        {"input_audio": {"data": "//uQ", "format": "mp3"}},
        {"file": {"file_data": "JVBERi0=", "filename": "a.pdf"}},
        {"type": "text", "text": URL},
    ],
)
def test_inline_media_allowed_hosts_and_text_pass(part):
    assert check_part(part) is None


@pytest.mark.parametrize("host", ["", "https://a.invalid", "a.invalid:80", "*.a.invalid"])
def test_entry_that_matches_no_host_is_invalid(host):
    with pytest.raises(ValueError, match="allowed_media_hosts"):
        AuthSettings(allowed_media_hosts=[host])


def test_hosts_can_be_allowed_without_a_key_that_the_previous_release_rejects(monkeypatch):
    assert b"allowed_media_hosts" not in encode_config(ClusterConfig([CellSettings()]))
    monkeypatch.setenv("PLAS_ALLOWED_MEDIA_HOSTS", "A.invalid, b.invalid")
    auth = AuthSettings(KEYS, allowed_media_hosts=["b.invalid"])
    assert auth.allowed_media_hosts == ["b.invalid", "a.invalid"]
