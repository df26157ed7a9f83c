// Verifies a proof with `blindnotary verify --serve`: java Lender.java URL TEMPLATE REFERENCE PROOF

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;

class Lender {
    public static void main(String[] args) throws Exception {
        String query = "template=" + URLEncoder.encode(args[1], UTF_8) + "&bind=" + URLEncoder.encode(args[2], UTF_8);
        HttpRequest request = HttpRequest.newBuilder(URI.create(args[0]).resolve("/v1/verify?" + query))
                .timeout(Duration.ofMinutes(2))
                .header("Content-Type", "application/octet-stream")
                .POST(HttpRequest.BodyPublishers.ofFile(Path.of(args[3])))
                .build();
        HttpResponse<String> response = HttpClient.newHttpClient().send(request, HttpResponse.BodyHandlers.ofString());
        // Read it with your JSON library, and lend only if "valid" is true.
        System.out.println(response.body());
        System.exit(response.statusCode() == 200 ? 0 : 1);
    }
}
