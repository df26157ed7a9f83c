import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.util.concurrent.Executors;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;

/** Serves page.json and other.json, chunked, with the JDK's own TLS and HTTP in their default settings. */
class Server {
    public static void main(String[] args) throws Exception {
        var password = "harbor".toCharArray();
        var keys = KeyManagerFactory.getInstance("PKIX");
        keys.init(KeyStore.getInstance(new File("identity.p12"), password), password);
        var context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), null, null);

        var server = HttpsServer.create(new InetSocketAddress("127.0.0.1", Integer.parseInt(args[0])), 0);
        server.setHttpsConfigurator(new HttpsConfigurator(context));
        server.createContext("/", exchange -> {
            var method = exchange.getRequestMethod();
            var name = exchange.getRequestURI().getPath().equals("/other.json") ? "other.json" : "page.json";
            var body = exchange.getRequestBody().readAllBytes();
            exchange.getResponseHeaders().add("Content-Type", "application/json");
            exchange.sendResponseHeaders(200, method.equals("HEAD") ? -1 : 0);
            if (!method.equals("HEAD")) {
                try (var page = page(name, body)) {
                    page.transferTo(exchange.getResponseBody());
                }
            }
            exchange.close();
        });
        if (Boolean.getBoolean("threads")) {
            server.setExecutor(Executors.newCachedThreadPool());
        }
        server.start();
    }

    /** The file or, with -Dorigin=PORT, that server's answer to a request with the same body. */
    static InputStream page(String name, byte[] body) throws IOException {
        var origin = System.getProperty("origin");
        if (origin == null) {
            return Files.newInputStream(Path.of(name));
        }
        var connection = URI.create("http://127.0.0.1:" + origin + "/" + name).toURL().openConnection();
        if (body.length > 0) {
            connection.setDoOutput(true);
            connection.getOutputStream().write(body);
        }
        return connection.getInputStream();
    }
}
