"""`DELETE /v1/tenants/{tenant}` deletes every program of one tenant, in every model."""

from tests.models.fleet import build_messages

SETTINGS = """
[models.large]
[models.small]
[auth]
operator_keys = ["operator"]
api_keys = { acme = "acme", acme2 = "acme2", acm = "acm" }
"""


def build_headers(key):
    return {"Authorization": f"Bearer {key}"}


def test_deletion_covers_open_idle_and_stored_programs_of_one_tenant(fleet):
    fleet.start(SETTINGS, names=[], options=["--engines=4", "--shards=2"])
    http, paths = fleet.http, {"acm": [], "acme": [], "acme2": []}
    for tenant, tenant_paths in paths.items():
        headers = build_headers(tenant)
        for index in range(12):
            model, state = ("large", "small")[index % 2], ("open", "idle", "stored")[index % 3]
            path, output_tokens = f"/v1/programs/p{index}", 50_000 if state == "open" else 1
            body = {"model": model, "messages": build_messages(), "max_tokens": output_tokens}
            body["simulation"] = {"output_tokens": output_tokens}
            wait_s = 0 if state == "open" else 30
            http.put(
                f"{path}/calls/c?wait_s={wait_s}", json=body, headers=headers
            ).raise_for_status()
            if state == "stored":
                http.post(f"{path}/finish", headers=headers).raise_for_status()
            tenant_paths.append(path)
        inferred_id = fleet.send_chat("small", headers=headers).headers["X-Program-Id"]
        tenant_paths.append(f"/v1/programs/{inferred_id}")

    assert http.delete("/v1/tenants/acme").status_code == 401
    assert http.delete("/v1/tenants/acme", headers=build_headers("acme")).status_code == 403
    for expected_count in (13, 0):
        response = http.delete("/v1/tenants/acme", headers=build_headers("operator"))
        assert response.status_code == 200
        assert response.json()["deleted_program_count"] == expected_count
    for tenant, tenant_paths in paths.items():
        statuses = {http.get(p, headers=build_headers(tenant)).status_code for p in tenant_paths}
        assert statuses == {410 if tenant == "acme" else 200}
    [usage] = http.get("/v1/usage", headers=build_headers("acme")).json()["tenants"]
    assert usage["call_count"] >= 9


def test_deletion_reports_an_unknown_tenant_and_a_remaining_key(fleet):
    fleet.start(SETTINGS, names=[], options=["--engines=2"])
    response = fleet.http.delete("/v1/tenants/amce", headers=build_headers("operator"))
    assert (response.status_code, response.json()["error"]["code"]) == (404, "tenant_not_found")
    response = fleet.http.delete("/v1/tenants/acme", headers=build_headers("operator"))
    assert (response.status_code, response.json()["has_api_key"]) == (200, True)
