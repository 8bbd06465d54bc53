// Calls the node that served the page.

// Longer than the node's own timeouts, so that only a hung node reaches it.
const TIMEOUT_MILLIS = 5000;

export async function callApi(method, request = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(`api/${method}?${encodeURIComponent(JSON.stringify(request))}`, {
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error(`${location.host} does not answer`);
  });
  document.getElementById("login").hidden = response.status !== 401;
  if (!response.ok) throw new Error((await response.text()).trim());
  return response.json();
}
