"""Outline, draft, review and publish posts with LangGraph."""

import os
from pathlib import Path
from typing import TypedDict

import requests
from langchain_openai import ChatOpenAI
from langgraph.graph import END, START, StateGraph

TOPICS = ["sourdough", "bike repair", "composting", "home espresso", "birdwatching", "cold swimming"]
llm = ChatOpenAI(model="gpt-4.1-mini", temperature=0)


class Post(TypedDict, total=False):
    topic: str
    outline: str
    draft: str
    review: str


def outline(state: Post):
    return {"outline": llm.invoke(f"Outline a blog post about {state['topic']}.").content}


def draft(state: Post):
    return {"draft": llm.invoke(f"Write the post from this outline:\n{state['outline']}").content}


def review(state: Post):
    return {"review": llm.invoke(f"Start with APPROVE or REVISE, then give reasons:\n{state['draft']}").content}


def revise(state: Post):
    return {"draft": llm.invoke(f"Rewrite this:\n{state['draft']}\n\nThe editor said: {state['review']}").content}


builder = StateGraph(Post)
builder.add_sequence([outline, draft, review])
builder.add_node(revise)
builder.add_edge(START, "outline")
builder.add_conditional_edges("review", lambda state: END if state["review"].startswith("APPROVE") else "revise")
builder.add_edge("revise", END)
graph = builder.compile()

Path("posts").mkdir(exist_ok=True)
for topic in TOPICS:
    post = graph.invoke({"topic": topic})
    slug = topic.replace(" ", "-")
    Path("posts", f"{slug}.md").write_text(post["draft"])
    response = requests.post(os.environ["WEBHOOK_URL"], json={"slug": slug, "body": post["draft"]}, timeout=30)
    print(slug, post["review"].split()[0], response.status_code)
