package blindnotary.prover;

import com.facebook.react.bridge.Promise;
import com.facebook.react.bridge.ReactApplicationContext;
import com.facebook.react.bridge.ReactContextBaseJavaModule;
import com.facebook.react.bridge.ReactMethod;
import java.util.Collections;
import kotlin.Unit;

/** Passes JavaScript's calls to {@link Provers}. */
public final class ProverModule extends ReactContextBaseJavaModule {
  static final String NAME = "BlindnotaryProver";

  private final Provers provers = new Provers(Collections.emptyList());

  ProverModule(ReactApplicationContext context) {
    super(context);
  }

  @Override
  public String getName() {
    return NAME;
  }

  @ReactMethod
  public void open(Promise promise) {
    promise.resolve(provers.open());
  }

  @ReactMethod
  public void tell(String id, String message) {
    provers.tell(id, message);
  }

  @ReactMethod
  public void next(String id, Promise promise) {
    provers.next(
        id,
        message -> {
          promise.resolve(message);
          return Unit.INSTANCE;
        });
  }

  @ReactMethod
  public void close(String id) {
    provers.close(id);
  }

  /** JavaScript is gone, and with it the host that stores a session's count. */
  @Override
  public void invalidate() {
    provers.closeAll();
    super.invalidate();
  }
}
