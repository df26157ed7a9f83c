// The built jar does the main job from Java, against the fleet and the bank that .ci/bindings starts.
// It runs after FlowTest.kt, which signs its ask.

import static blindnotary.BlindnotaryKt.verify;

import blindnotary.*;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.function.Supplier;

class JavaTest {
    static String read(String name) throws IOException {
        return Files.readString(Path.of(name));
    }

    static void same(Object got, Object expected) {
        if (!expected.equals(got)) throw new AssertionError(got + " isn't " + expected);
    }

    static <Kind> Kind thrown(Class<Kind> kind, Callable<?> call) {
        try {
            throw new AssertionError("nothing was thrown for " + call.call());
        } catch (Exception error) {
            return kind.cast(error);
        }
    }

    public static void main(String[] args) throws IOException, Failure {
        String ca = read("bank/ca.pem");
        String template = read("template.json");
        List<String> trust = List.of(read("fleet/trust.json"));
        List<String> none = List.of();
        Resolve bank = new ResolveBuilder("*", Long.parseLong(System.getenv("BANK_PORT")), "127.0.0.1").build();
        var settings = new ProverSettingsBuilder(List.of(read("fleet/client.toml"))).cacert(ca).resolve(List.of(bank));
        byte[] proof;
        try (Prover prover = new Prover(settings.build()); Budget budget = Unsigned.budget(0)) {
            Map<String, String> login = Map.of("token", read("ann"));
            List<String> allow = List.of(
                "harbor.test",
                "GET api.harbor.test/v2/me",
                "GET api.harbor.test/v2/customers/{{customer}}/accounts");
            var picks = Unsigned.picks(Map.of());
            proof = prover.proveTemplate(template, login, "loan 1", picks, allow, none, null, null, none, true).getFile();
            same(Unsigned.sessionsLost(budget), 0L);
        }

        Supplier<ExpectedBuilder> expected =
            () -> new ExpectedBuilder(trust).template(template).bind("loan 1").cacert(ca);
        Verdict verdict = verify(proof, expected.get().build());
        same(verdict.getValid(), true);
        same(verdict.getFields(), Map.of("holder", read("ann.name")));
        same(verdict.getJson().contains("\"time_ms\":" + Unsigned.timeMs(verdict)), true);
        same(thrown(Failure.class, () -> verify(proof, expected.get().bind("loan 2").build())).reason(), "bind");
        same(thrown(Failure.class, () -> verify(proof, expected.get().crl(none).build())).kind(), "usage");
        Long hint = Unsigned.retryAfterMs(thrown(Failure.class, () -> verify(new byte[0], expected.get().build())));
        same(hint == null, true);
        same(Unsigned.status(expected.get().status(404).build()), 404L);
        thrown(IllegalArgumentException.class, () -> expected.get().status(65536 + 200));
        thrown(NullPointerException.class, () -> expected.get().cacert(null));

        var built = new FlowSettingsBuilder("Ledgerlight", trust, List.of(read("template.pub")), none).build();
        try (BorrowerFlow flow = new BorrowerFlow(built, read("ask.json"), "https://apply.example", null, null)) {
            StringBuilder actions = new StringBuilder();
            flow.runAndWait(action -> {
                actions.append(action);
                if (action.contains("\"show\"")) flow.cancel();
            });
            same(actions.toString().matches(".*\"consent\".*\"wipe\"}"), true);
        }
        System.out.println("The jar proves and verifies from Java.");
    }
}
