package blindnotary.prover;

import com.facebook.react.BaseReactPackage;
import com.facebook.react.bridge.NativeModule;
import com.facebook.react.bridge.ReactApplicationContext;
import com.facebook.react.module.model.ReactModuleInfo;
import com.facebook.react.module.model.ReactModuleInfoProvider;
import java.util.Collections;

/** What React Native's autolinking finds. */
public class ProverPackage extends BaseReactPackage {
  @Override
  public NativeModule getModule(String name, ReactApplicationContext context) {
    return name.equals(ProverModule.NAME) ? new ProverModule(context) : null;
  }

  @Override
  public ReactModuleInfoProvider getReactModuleInfoProvider() {
    // It overrides no other module, starts on first use, and is neither C++ nor a TurboModule.
    ReactModuleInfo info =
        new ReactModuleInfo(ProverModule.NAME, ProverModule.class.getName(), false, false, false, false);
    return () -> Collections.singletonMap(ProverModule.NAME, info);
  }
}
