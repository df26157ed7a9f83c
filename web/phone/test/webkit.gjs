// Holds WebKitGTK's views for webkit.ts, which sends a call on each line of the input. It ends when that does.

imports.gi.versions.Gtk = "3.0";
imports.gi.versions.WebKit2 = "4.1";
imports.gi.versions.Soup = "3.0";
const { Gio, GLib, Gtk, Soup, WebKit2 } = imports.gi;

Gtk.init(null);
const context = WebKit2.WebContext.new_ephemeral();
const data = context.get_website_data_manager();
const jar = data.get_cookie_manager();
data.set_tls_errors_policy(WebKit2.TLSErrorsPolicy.IGNORE);
const proxy = new WebKit2.NetworkProxySettings(ARGV[0], ["localhost", "127.0.0.1"]);
data.set_network_proxy_settings(WebKit2.NetworkProxyMode.CUSTOM, proxy);

const views = new Map();
const tell = (to, value) => print(JSON.stringify({ to, value }));

/** Calls one of GLib's asynchronous methods. */
async function ask(object, method, ...args) {
  const result = await new Promise((resolve) => object[method](...args, null, (_, it) => resolve(it)));
  return object[`${method}_finish`](result);
}

const calls = {
  open(id, { uri, html, baseUrl, script = "" }, { width, height }) {
    const view = new WebKit2.WebView({ web_context: context });
    const content = view.get_user_content_manager();
    const bridge = "window.ReactNativeWebView = { postMessage: (text) => webkit.messageHandlers.app.postMessage(text) };";
    const where = [WebKit2.UserContentInjectedFrames.TOP_FRAME, WebKit2.UserScriptInjectionTime.START];
    content.add_script(new WebKit2.UserScript(bridge + script, ...where, null, null));
    let url = uri ?? baseUrl;
    content.connect("script-message-received::app", (_, message) =>
      tell(id, { name: "onMessage", url, data: message.get_js_value().to_string() }),
    );
    content.register_script_message_handler("app");
    view.connect("load-changed", (_, event) => {
      if (event === WebKit2.LoadEvent.COMMITTED) url = view.uri;
      tell(id, { name: event === WebKit2.LoadEvent.FINISHED ? "onLoad" : "onLoadStart", url: view.uri });
    });
    const frame = new Gtk.OffscreenWindow({ default_width: width, default_height: height });
    frame.add(view);
    frame.show_all();
    views.set(id, { view, frame, content });
    if (html) view.load_html(html, baseUrl);
    else view.load_uri(uri);
  },
  async evaluate(id, script) {
    const result = await ask(views.get(id)?.view, "run_javascript", script).catch(() => undefined);
    return JSON.parse(result?.get_js_value().to_json(0) ?? "null");
  },
  screenshot: (id, path) => views.get(id).frame.get_pixbuf().savev(path, "png", [], []),
  async remove(id) {
    const { view, frame } = views.get(id);
    views.delete(id);
    // Scripts end in order, so none will end on a view that is gone.
    await ask(view, "run_javascript", "0").catch(() => {});
    frame.destroy();
  },
  cookies: async (url) =>
    (await ask(jar, "get_cookies", url)).map((it) => ({
      name: it.get_name(),
      value: it.get_value(),
      domain: it.get_domain(),
      path: it.get_path(),
      secure: it.get_secure(),
      httpOnly: it.get_http_only(),
    })),
  setCookie({ name, value, domain, path, secure, httpOnly }) {
    const cookie = new Soup.Cookie(name, value, domain, path, -1);
    cookie.set_secure(secure);
    cookie.set_http_only(httpOnly);
    return ask(jar, "add_cookie", cookie);
  },
  clearCookies: () => ask(data, "clear", WebKit2.WebsiteDataTypes.COOKIES, 0),
  clearCache() {
    const { MEMORY_CACHE, DISK_CACHE, DOM_CACHE, SESSION_STORAGE, LOCAL_STORAGE, INDEXEDDB_DATABASES } =
      WebKit2.WebsiteDataTypes;
    const kinds = MEMORY_CACHE | DISK_CACHE | DOM_CACHE | SESSION_STORAGE | LOCAL_STORAGE | INDEXEDDB_DATABASES;
    return ask(data, "clear", kinds, 0);
  },
};

const input = new Gio.DataInputStream({ base_stream: new Gio.UnixInputStream({ fd: 0 }), buffer_size: 1 << 23 });
function read() {
  input.read_line_async(GLib.PRIORITY_DEFAULT, null, (_, result) => {
    const [line] = input.read_line_finish_utf8(result);
    if (line === null) return Gtk.main_quit();
    const { from, name, args } = JSON.parse(line);
    (async () => tell(from, await calls[name](...args)))().catch(logError);
    read();
  });
}
read();
Gtk.main();
