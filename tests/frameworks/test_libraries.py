"""The libraries that agent scripts use most can be imported and used, and do what they do under Python.

Each is tried in this interpreter, or else in a virtual environment of the frameworks. One that is in neither, such as
torch in CI, is skipped.
"""

import importlib
import inspect
import sys
from pathlib import Path

import pytest

BENCHMARKS = Path(__file__).parents[2] / "benchmarks/frameworks"
USES = {
    "aiohttp": "print(aiohttp.ClientTimeout(total=3).total)",
    "anthropic": "print(anthropic.Anthropic(api_key='k', base_url='http://127.0.0.1:1').max_retries)",
    "boto3": """
        keys = {"aws_access_key_id": "a", "aws_secret_access_key": "b", "region_name": "us-east-1"}
        print(boto3.client("s3", endpoint_url="http://127.0.0.1:1", **keys).meta.service_model.service_name)
    """,
    "bs4": "print(bs4.BeautifulSoup('<p>a<b>b</b>', 'html.parser').get_text())",
    "chromadb": """
        shelf = chromadb.PersistentClient("db").create_collection("docs", embedding_function=None)
        shelf.add(ids=["a", "b"], embeddings=[[0.0, 1.0], [1.0, 0.0]])
        print(shelf.query(query_embeddings=[[0.9, 0.1]], n_results=1)["ids"])
    """,
    "cloudpickle": """
        import pickle, time
        clock, opener = time.time, open
        print(pickle.loads(cloudpickle.dumps(lambda: clock() > 0 and opener is open))())
    """,
    "datasets": "print(datasets.Dataset.from_dict({'a': [1, 2]}).map(lambda row: {'b': row['a'] + 1})['b'][1])",
    "dill": "import os, time; print(dill.loads(dill.dumps([os.stat, time.sleep])) == [os.stat, time.sleep])",
    "dotenv": "open('.env', 'w').write('A=1'); print(dict(dotenv.dotenv_values('.env')))",
    "dspy": "print(list(dspy.Predict('question -> answer').signature.fields))",
    "duckdb": "print(duckdb.sql('select sum(range) from range(9)').fetchall())",
    "faiss": """
        import numpy
        (index := faiss.IndexFlatL2(3)).add(numpy.eye(3, dtype="float32"))
        print(index.search(numpy.eye(3, dtype="float32"), 1)[1].tolist())
    """,
    "fastapi": "(app := fastapi.FastAPI()).get('/')(lambda: 1); print(list(app.openapi()['paths']))",
    "google.genai": "print(google.genai.types.Part.from_text(text='a').text)",
    "httpx": "print(httpx.Client(transport=httpx.MockTransport(lambda _: httpx.Response(204))).get('http://a.test'))",
    "instructor": "print(instructor.Mode.JSON)",
    "joblib": "print(joblib.Parallel(2, prefer='threads')(joblib.delayed(abs)(-n) for n in range(4)))",
    "langchain_core.runnables": "print(langchain_core.runnables.RunnableLambda(str.upper).batch(['a', 'b']))",
    "langgraph.graph": """
        (graph := langgraph.graph.StateGraph(dict)).add_node("a", lambda state: {"n": 1}).set_entry_point("a")
        print(graph.compile().invoke({}))
    """,
    "litellm": "print(litellm.completion('gpt-4o', [{'role': 'user', 'content': 'a'}], mock_response='b').model)",
    "llama_index.core": "print(llama_index.core.Document(text='a').get_content())",
    "loguru": "loguru.logger.add('log', format='{message}'); loguru.logger.info('a'); print(open('log').read())",
    "matplotlib.figure": "(figure := matplotlib.figure.Figure()).gca().plot([1]); figure.savefig('a.png'); print(1)",
    "numba": "print(numba.njit(lambda n: n + 1)(1))",
    "numpy": "numpy.save('a', numpy.arange(3)); print(numpy.load('a.npy'), numpy.random.default_rng(1).random())",
    "openai": "print(openai.OpenAI(api_key='k', base_url='http://127.0.0.1:1').max_retries)",
    "pandas": "pandas.DataFrame({'a': [1, 2]}).to_csv('a.csv'); print(pandas.read_csv('a.csv').a.sum())",
    "PIL.Image": "PIL.Image.new('RGB', (2, 2)).save('a.png'); print(PIL.Image.open('a.png').size)",
    "polars": "polars.DataFrame({'a': [1, 2]}).write_parquet('a'); print(polars.read_parquet('a')['a'].sum())",
    "pydantic": """
        import time
        Note = pydantic.create_model("Note", at=(float, pydantic.Field(default_factory=time.time)))
        print(Note().at > 0)
    """,
    "pydantic_ai": "print(pydantic_ai.Agent('test').run_sync('a').output)",
    "requests": "print(requests.Request('GET', 'http://a.test', params={'q': 1}).prepare().url)",
    "rich.console": "rich.console.Console().print({'a': 1})",
    "scipy.stats": "print(scipy.stats.norm.cdf(0))",
    "sentence_transformers": "print(sentence_transformers.util.cos_sim([1.0, 0.0], [1.0, 0.0]))",
    "sklearn.cluster": "print(sklearn.cluster.KMeans(2, random_state=0).fit([[0], [1], [9]]).inertia_)",
    "sqlalchemy": "print(sqlalchemy.create_engine('sqlite:///a.db').connect().scalar(sqlalchemy.text('select 1')))",
    "structlog": "structlog.configure([structlog.processors.JSONRenderer()]); structlog.get_logger().info('a')",
    "tenacity": "print(tenacity.retry(wait=tenacity.wait_fixed(0.01))(lambda left=[1, 0]: 1 / left.pop())())",
    "torch": """
        import torch._dynamo
        torch.manual_seed(0)
        optimizer = torch.optim.Adam((layer := torch.nn.Linear(2, 1)).parameters())
        layer(torch.ones(2)).backward(), optimizer.step()
        print(layer.bias, torch.compile(lambda x: x + 1, backend="eager")(torch.ones(1)))
    """,
    "tqdm": "print(sum(tqdm.tqdm(range(9))))",
    "transformers": """
        from transformers import BertConfig, BertModel, pipeline
        config = BertConfig(hidden_size=8, num_hidden_layers=1, num_attention_heads=1, intermediate_size=8)
        BertModel(config).save_pretrained("model")
        print(BertModel.from_pretrained("model").num_parameters(), callable(pipeline))
    """,
    "typer": "typer.run(lambda name='a': print(name))",
    "yaml": "print(yaml.safe_load(yaml.dump({'a': [1]})))",
}


@pytest.mark.parametrize("name", USES)
def test_a_library_works_as_under_python(name, scripts, monkeypatch):
    monkeypatch.syspath_prepend(BENCHMARKS)
    frameworks = importlib.import_module("run")
    python = _python_with(name, frameworks)
    head = f"import {name}\nfrom agent_tools import ask\nask('a'), ask('b')\n"
    script = scripts.write(head + inspect.cleandoc(USES[name]))
    env = frameworks.NO_OTHER_HOSTS | {"MPLCONFIGDIR": str(scripts.folder), "OMP_NUM_THREADS": "1"}
    plain = scripts.cli(script, program=[python], env=env, timeout=240)
    assert (plain.code, bool(plain.stdout)) == (0, True), plain.stderr
    ahead = scripts.cli(*frameworks.LOOKAHEAD, script, program=[python], env=env, timeout=240)
    assert (ahead.code, ahead.stdout) == (0, plain.stdout), ahead.stderr


def _python_with(name, frameworks):
    folder = name.replace(".", "/")
    for prefix in Path(sys.prefix), *sorted(frameworks.VENVS.glob("*")):
        for packages in prefix.glob("lib/python*/site-packages"):
            if (packages / folder).is_dir() or (packages / f"{folder}.py").exists():
                return prefix / "bin/python"
    pytest.skip(f"{name} is not installed")
